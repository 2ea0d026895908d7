"""Calls a function as process 1 of new process, network and mount namespaces.

The kernel removes every process, interface and mount in them when that process ends. It ends when its caller does,
even by SIGKILL. No interface of the caller's network namespace is visible inside.
"""

import os
import pickle
import shutil
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable
from typing import Any, TypeVar

from .system import ScenarioError, call_libc

PR_SET_PDEATHSIG = 1
Result = TypeVar("Result")


class SandboxUnavailableError(ScenarioError):
    """This machine lacks a program or a permission."""


def find_sandbox_command() -> list[str]:
    """Return the unshare prefix that this kernel permits.

    Root keeps its user namespace when it can, because only there may a socket buffer exceed net.core.rmem_max.
    """
    for program, package in (("unshare", "util-linux"), ("ip", "iproute2"), ("nft", "nftables")):
        if shutil.which(program, path=get_search_path()) is None:
            raise SandboxUnavailableError(f"program={program} is missing; install the Debian package {package}")
    prefix = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    prefix += ["--time"]  # A user namespace can return only to a time namespace that it owns.
    for command in (prefix, [*prefix, "--user", "--map-root-user"]):
        probe = subprocess.run([*command, "true"], capture_output=True, text=True)
        if probe.returncode == 0:
            return command
    raise SandboxUnavailableError(
        f"cannot create namespaces ({probe.stderr.strip()}); run as root, or allow user namespaces "
        "(sysctl kernel.unprivileged_userns_clone and user.max_user_namespaces)"
    )


def get_search_path() -> str:
    return os.environ.get("PATH", os.defpath) + ":/usr/sbin:/sbin"


def call_in_sandbox(function: Callable[..., Result], *arguments: Any) -> Result:
    """The function, its arguments and its result must be picklable. Any exception becomes a ScenarioError."""
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as results:
        with open(write_descriptor, "wb"):
            child = subprocess.Popen(
                [*find_sandbox_command(), sys.executable, "-m", __name__, str(write_descriptor)],
                stdin=subprocess.PIPE,
                pass_fds=[write_descriptor],
                env=os.environ | {"PATH": get_search_path(), "PYTHONPATH": os.pathsep.join(sys.path)},
                process_group=0,  # A terminal's signals reach only the caller.
                preexec_fn=lambda: call_libc("prctl", PR_SET_PDEATHSIG, signal.SIGKILL),
            )
        try:
            assert child.stdin is not None
            with child.stdin:
                pickle.dump((function, arguments), child.stdin)
            output = results.read()
            child.wait()
        finally:
            child.kill()
    if child.returncode != 0:
        raise ScenarioError(f"the sandbox ended with exit_status={child.returncode}")
    result: Result | ScenarioError = pickle.loads(output)
    if isinstance(result, ScenarioError):
        raise result
    return result


def describe_exception(error: BaseException, frame: traceback.FrameSummary) -> str:
    """Starts with the statement, because a summary may shorten the message."""
    return f"{os.path.basename(frame.filename)}:{frame.lineno} `{frame.line}`: {type(error).__name__}: {error}"


def serve_call(result_descriptor: int) -> None:
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    function, arguments = pickle.load(sys.stdin.buffer)
    try:
        result = function(*arguments)
    except ScenarioError as error:
        result = error
    except Exception as error:
        traceback.print_exc()
        result = ScenarioError(describe_exception(error, traceback.extract_tb(error.__traceback__)[-1]))
    with open(result_descriptor, "wb") as results:
        pickle.dump(result, results)


if __name__ == "__main__":
    serve_call(int(sys.argv[1]))
