"""Compiles the C++ client into the extension module furlong._native. The metadata is in pyproject.toml."""

import os
import shlex
import subprocess
from pathlib import Path

from pybind11.setup_helpers import ParallelCompile, Pybind11Extension
from setuptools import setup

SOURCE_DIRECTORIES = ["python/native", "src/core", "src/os", "src/metrics", "src/segment", "src/client"]
BACKTEST_DIRECTORIES = ["src/feed/files", "src/backtest"]
BACKTEST_HEADERS = ["csv.h", "fmt/format.h", "xxhash.h", "zlib.h", "zstd.h"]


def list_files(directories: list[str], pattern: str) -> list[str]:
    return sorted(str(path) for directory in directories for path in Path(directory).rglob(pattern))


def has_headers(headers: list[str]) -> bool:
    source = "".join(f"#include <{header}>\n" for header in headers)
    source += "#if FMT_VERSION < 90000 || ZSTD_VERSION_NUMBER < 10501\n#error\n#endif\n"
    command = [*shlex.split(os.environ.get("CXX", "c++")), "-E", "-x", "c++", "-"]
    return subprocess.run(command, input=source.encode(), capture_output=True).returncode == 0


# The subscriber needs no third-party library, so a machine without them gets everything but furlong.backtest.
has_backtest = has_headers(BACKTEST_HEADERS)
sources = list_files(SOURCE_DIRECTORIES, "*.cpp")
if has_backtest:
    sources += [*list_files(BACKTEST_DIRECTORIES, "*.cpp"), "src/feed/trace.cpp"]
else:
    sources.remove("python/native/backtest_type.cpp")

ParallelCompile("CMAKE_BUILD_PARALLEL_LEVEL").install()
setup(
    ext_modules=[
        Pybind11Extension(
            "furlong._native",
            sources=sources,
            depends=list_files(["include", "python/native", "src"], "*.hpp"),
            include_dirs=["include", "src"],
            define_macros=[("FURLONG_HAS_BACKTEST", None)] if has_backtest else [],
            libraries=["csv", "fmt", "z", "zstd"] if has_backtest else [],
            cxx_std=20,
            extra_compile_args=["-O3"],
        )
    ]
)
