"""Compiles the C++ client into the extension module furlong._native. The metadata is in pyproject.toml."""

from pathlib import Path

from pybind11.setup_helpers import ParallelCompile, Pybind11Extension
from setuptools import setup

SOURCE_DIRECTORIES = ["python/native", "src/core", "src/os", "src/metrics", "src/segment", "src/client"]


def list_files(directories: list[str], pattern: str) -> list[str]:
    return sorted(str(path) for directory in directories for path in Path(directory).rglob(pattern))


ParallelCompile("CMAKE_BUILD_PARALLEL_LEVEL").install()
setup(
    ext_modules=[
        Pybind11Extension(
            "furlong._native",
            sources=list_files(SOURCE_DIRECTORIES, "*.cpp"),
            depends=list_files(["include", *SOURCE_DIRECTORIES], "*.hpp"),
            include_dirs=["include", "src"],
            cxx_std=20,
            extra_compile_args=["-O3"],
        )
    ]
)
