"""Installs Furlong in each documented way, outside the checkout, and checks that an example receives live prices."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from support.namespaces import require_sandbox_command

TIMEOUT_SECONDS = 60
STRATEGY_QUOTE = r"^quote IBM (99\.99|100|100\.0\d) 100\.0\d$"
C_READER_QUOTE = r"^IBM bid=100(\.0\d)? ask=100\.0\d fresh$"
MONITOR_QUOTE = r"^live .*'(IBM|BAC)' bid=100"


def run_command(*command, **options):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


def build_project(project_directory, build_directory, *options):
    run_command("cmake", "-G", "Ninja", "-S", project_directory, "-B", build_directory, *options)
    run_command("cmake", "--build", build_directory)


@contextlib.contextmanager
def start_process(*command, **options):
    """Yields a process that is killed at the end of the block, or after TIMEOUT_SECONDS."""
    with subprocess.Popen(command, text=True, **options) as process:
        timer = threading.Timer(TIMEOUT_SECONDS, process.kill)
        timer.start()
        try:
            yield process
        finally:
            timer.cancel()
            process.kill()


def read_until(process, pattern):
    assert any(re.search(pattern, line) for line in process.stdout), f"{process.args} never printed {pattern}"


class Stream:
    """The configuration of the stream "example", with one host whose files are in `directory`."""

    def __init__(self, directory, **environment):
        self.environment = {**os.environ, "FURLONG_DIRECTORY": str(directory), **environment}
        self.config_path = directory / "example.toml"
        self.config_path.write_text(f"""
            stream = "example"
            max_age = "200ms"
            [network]
            transport = "unicast"
            [feed]
            max_clock_error = "0s"
            instrument_count = 10
            rate = 1000
            [metrics]
            base_port = 0
            [[hosts]]
            name = "local"
            address = "127.73.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
            roles = ["publisher"]
            idle = "sleep"
            ring_slots = 65536
            directory = "{directory}"
            """)

    def start_reader(self, *command):
        return start_process(*command, env=self.environment, stdout=subprocess.PIPE, cwd=self.config_path.parent)

    def check_reader(self, feed_handler, reader_command, pattern):
        with start_process(feed_handler, self.config_path, env=self.environment):
            with self.start_reader(*reader_command) as reader:
                read_until(reader, pattern)


@pytest.fixture(scope="module")
def examples(prefix, tmp_path_factory):
    """The directory of the installed examples' programs, built with find_package."""
    directory = tmp_path_factory.mktemp("examples")
    build_project(prefix / "share/doc/furlong/examples", directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    return directory


@pytest.fixture(scope="module")
def repository(source_directory, tmp_path_factory):
    """A git repository with the working tree's sources. The checkout itself may be an export without .git."""
    directory = tmp_path_factory.mktemp("repository") / "furlong"
    ignore = shutil.ignore_patterns(".git", "build", "dist", "__pycache__", "*.egg-info", "journal")
    shutil.copytree(source_directory, directory, ignore=ignore, symlinks=True)
    git = ["git", "-C", directory, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (["init", "-b", "main"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "Test"]):
        run_command(*git, *arguments)
    return directory


def test_find_package_strategy_quotes_then_pulls_when_the_publisher_dies(examples, tmp_path):
    stream = Stream(tmp_path)
    with stream.start_reader(examples / "strategy", "example", "IBM") as strategy:
        with start_process(examples / "feed_handler", stream.config_path):
            read_until(strategy, STRATEGY_QUOTE)
        read_until(strategy, "^pull IBM$")
        read_until(strategy, "^status blind")


def test_event_loop_example_changes_its_subscription(examples, tmp_path):
    stream = Stream(tmp_path)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_process(examples / "feed_handler", stream.config_path, env=stream.environment):
        with start_process(examples / "event_loop", "example", env=stream.environment, **pipes) as program:
            read_until(program, "^status live$")
            for command, pattern in (("+IPO", "^IPO is undefined$"), ("+IBM", "^IBM bid=100")):
                print(command, file=program.stdin, flush=True)
                read_until(program, pattern)


def test_find_package_serves_a_project_without_cpp(prefix, examples, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.22)
        project(consumer C)
        find_package(furlong 0.5 REQUIRED COMPONENTS c)
        add_executable(reader {prefix}/share/doc/furlong/examples/reader.c)
        target_link_libraries(reader PRIVATE furlong::c)
        """)
    build_project(tmp_path, tmp_path / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    reader_command = [tmp_path / "build/reader", "example", "IBM"]
    Stream(tmp_path).check_reader(examples / "feed_handler", reader_command, C_READER_QUOTE)


def test_find_package_rejects_an_unknown_component(prefix, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text("project(consumer NONE)\nfind_package(furlong REQUIRED COMPONENTS java)")
    command = ["cmake", "-S", tmp_path, "-B", tmp_path / "build", f"-Dfurlong_DIR={prefix}/lib/cmake/furlong"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode != 0 and "component java is not installed" in result.stderr


def compile_example(prefix, library_directory, source, package, output_directory, examples_directory=None):
    environment = {**os.environ, "PKG_CONFIG_PATH": str(library_directory / "pkgconfig")}
    flags = shlex.split(run_command("pkg-config", "--cflags", "--libs", package, env=environment))
    compiler = ["cc", "-std=c11", "-pedantic"] if source.endswith(".c") else ["c++", "-std=c++20"]
    program = output_directory / source.split(".")[0]
    source_path = (examples_directory or prefix / "share/doc/furlong/examples") / source
    run_command(*compiler, "-Wall", "-Werror", source_path, *flags, f"-Wl,-rpath,{library_directory}", "-o", program)
    return program


def test_pkg_config(prefix, tmp_path):
    feed_handler = compile_example(prefix, prefix / "lib", "feed_handler.cpp", "furlong-publisher", tmp_path)
    strategy = compile_example(prefix, prefix / "lib", "strategy.cpp", "furlong", tmp_path)
    reader = compile_example(prefix, prefix / "lib", "reader.c", "furlong-c", tmp_path)
    Stream(tmp_path).check_reader(feed_handler, [strategy, "example", "IBM"], STRATEGY_QUOTE)
    Stream(tmp_path).check_reader(feed_handler, [reader, "example", "IBM"], C_READER_QUOTE)


def test_every_library_and_package_has_the_same_version(prefix, source_directory, build_directory, tmp_path):
    version = re.search('^version = "(.*)"', (source_directory / "pyproject.toml").read_text(), re.MULTILINE)[1]
    (tmp_path / "version.c").write_text("""
        #include <furlong/version.h>
        #include <stdio.h>
        int main(void) { printf("%s %s", FURLONG_VERSION, furlong_get_version()); }
        """)
    for package in ("furlong", "furlong-c", "furlong-publisher"):
        program = compile_example(prefix, prefix / "lib", "version.c", package, tmp_path, tmp_path)
        assert run_command(program) == f"{version} {version}"
    for name in ("c", "publisher"):
        assert "T furlong_get_version" in run_command("nm", "-D", prefix / f"lib/libfurlong_{name}.so.{version}")
    assert run_command(prefix / "bin/furlong", "--version").startswith(f"furlong {version} ")
    script = "import furlong; print(furlong.__version__)"
    assert run_command(sys.executable, "-c", script, cwd=build_directory / "python") == version + "\n"


def test_backtest_example_links_with_find_package_and_pkg_config(prefix, examples, tmp_path):
    path = tmp_path / "ticks.csv"
    path.write_text("time_ms,symbol,bid_price,ask_price\n1,IBM,1,3\n2,BAC,7,8\n3,IBM,1,4\n9000,IBM,2,4\n")
    program = compile_example(prefix, prefix / "lib", "backtest.cpp", "furlong-backtest", tmp_path)
    for backtest in (program, examples / "backtest"):
        assert run_command(backtest, "IBM", path) == "script passed\nupdate_count=4 change_count=2\n"


def test_example_subscribers_of_version_0_1_compile_and_run(prefix, examples, build_directory, tmp_path):
    """The sources are unchanged copies from that release."""
    old_examples = Path(__file__).with_name("examples-0.1.0")
    strategy = compile_example(prefix, prefix / "lib", "strategy.cpp", "furlong", tmp_path, old_examples)
    reader = compile_example(prefix, prefix / "lib", "reader.c", "furlong-c", tmp_path, old_examples)
    stream = Stream(tmp_path, PYTHONPATH=str(build_directory / "python"))
    for command, pattern in (
        ([strategy, "example", "IBM"], STRATEGY_QUOTE),
        ([reader, "example", "IBM"], C_READER_QUOTE),
        ([sys.executable, old_examples / "monitor.py", "example"], MONITOR_QUOTE),
    ):
        stream.check_reader(examples / "feed_handler", command, pattern)


def test_fetch_content_needs_no_third_party_package(repository, examples, tmp_path):
    shutil.copy(repository / "examples/strategy.cpp", tmp_path)
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.22)
        project(consumer CXX)
        include(FetchContent)
        FetchContent_Declare(furlong GIT_REPOSITORY file://{repository} GIT_TAG main)
        FetchContent_MakeAvailable(furlong)
        add_executable(strategy strategy.cpp)
        target_link_libraries(strategy PRIVATE furlong::client)
        """)
    only_in_empty_root = [f"-DCMAKE_FIND_ROOT_PATH_MODE_{kind}=ONLY" for kind in ("PACKAGE", "LIBRARY", "INCLUDE")]
    build_project(tmp_path, tmp_path / "build", f"-DCMAKE_FIND_ROOT_PATH={tmp_path}/empty", *only_in_empty_root)
    dependencies = run_command("ninja", "-C", tmp_path / "build", "-t", "deps")
    assert not re.search("/usr/include/(fmt|spdlog|toml|CLI|nlohmann|prometheus|xxh|zstd)", dependencies)
    reader_command = [tmp_path / "build/strategy", "example", "IBM"]
    Stream(tmp_path).check_reader(examples / "feed_handler", reader_command, STRATEGY_QUOTE)


def test_pip_installs_a_typed_package(repository, examples, tmp_path):
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    run_command(python, "-m", "pip", "install", "--no-index", "--no-build-isolation", repository)
    (package_directory,) = (tmp_path / "venv").glob("lib/*/site-packages/furlong")
    assert {"py.typed", "_native.pyi"} <= {path.name for path in package_directory.iterdir()}
    backtest = "import sys, furlong.backtest; print(furlong.backtest.Backtest(sys.argv[1]).run_to_end())"
    assert run_command(python, "-c", backtest, repository / "tests/feed/stored/version_1.recording") == "261\n"
    reader_command = [python, repository / "examples/monitor.py", "example"]
    Stream(tmp_path).check_reader(examples / "feed_handler", reader_command, MONITOR_QUOTE)


@pytest.fixture(scope="module")
def debian_root(build_directory, tmp_path_factory):
    """A scratch root into which dpkg installed the package, maintainer scripts included."""
    for program in ("dpkg-shlibdeps", "systemd-sysusers"):
        if shutil.which(program) is None:
            pytest.skip(f"{program} is not installed")
    as_root = [] if os.geteuid() == 0 else require_sandbox_command()
    directory = tmp_path_factory.mktemp("debian")
    run_command("cpack", "--config", build_directory / "CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("furlong_*.deb")
    root = directory / "root"
    for name in ("bin", "etc", "var/lib/dpkg"):
        (root / name).mkdir(parents=True)
    shutil.copy("/bin/sh", root / "bin")  # For ExecReload. Every Debian system has it.
    # The dependencies are installed on this machine, not in the scratch root.
    dpkg = [*as_root, "dpkg", f"--root={root}", f"--log={directory}/dpkg.log", "--force-script-chrootless,depends"]
    environment = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    run_command(*dpkg, "--install", package, env=environment)
    yield root
    run_command(*dpkg, "--purge", "furlong", env=environment)
    assert not list(root.glob("**/*furlong*"))


def test_debian_package_creates_the_user_and_declares_its_dependencies(debian_root):
    assert re.search("^furlong:", (debian_root / "etc/passwd").read_text(), re.MULTILINE)
    assert re.search("^furlong:", (debian_root / "etc/group").read_text(), re.MULTILINE)
    assert "net.core.rmem_max" in (debian_root / "usr/lib/sysctl.d/50-furlong.conf").read_text()
    assert re.search("^Depends:.*libspdlog", (debian_root / "var/lib/dpkg/status").read_text(), re.MULTILINE)


@pytest.mark.parametrize("role", ["publisher", "receiver", "recorder", "recovery", "stream-recorder"])
def test_debian_package_units_are_valid(debian_root, role):
    if shutil.which("systemd-analyze") is None:
        pytest.skip("systemd-analyze is not installed")
    unit = f"furlong-{role}@example.service"
    options = ["--man=no", "--recursive-errors=no", f"--root={debian_root}"]
    assert run_command("systemd-analyze", "verify", *options, unit) == ""


@pytest.mark.parametrize("role", ["recorder", "stream-recorder"])
def test_recorder_unit_has_the_host_option_only_with_a_cluster_file(debian_root, role):
    unit = (debian_root / f"usr/lib/systemd/system/furlong-{role}@.service").read_text().replace("\\\n", " ")
    arguments = re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1].split()
    assert ("$FURLONG_OPTIONS" in arguments) == ("--config" in arguments) == (role == "recorder")


def test_debian_package_serves_a_strategy(debian_root, tmp_path):
    prefix = debian_root / "usr"
    (library,) = prefix.glob("lib/**/libfurlong_client.a")
    strategy = compile_example(prefix, library.parent, "strategy.cpp", "furlong", tmp_path)
    stream = Stream(tmp_path)
    unit = (prefix / "lib/systemd/system/furlong-publisher@.service").read_text()
    command = re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1]
    command = command.replace("/etc/furlong/%i.toml", str(stream.config_path)).replace("$FURLONG_OPTIONS", "")
    with start_process(*command.split(), env={"PATH": str(prefix / "bin")}):
        with stream.start_reader(strategy, "example", "SYM0") as reader:
            read_until(reader, r"^quote SYM0 \d")
