"""The kernel's RTNL lock makes getifaddrs wait, for seconds on a busy machine, while datagrams still flow."""

import subprocess
import time

import pytest

from support.loopback_cluster import wait_for_output, wait_until

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <stdlib.h>
#include <unistd.h>

int getifaddrs(struct ifaddrs** list) {
  for (int file; (file = open(getenv("LOCK_PATH"), O_WRONLY | O_APPEND)) >= 0; usleep(5000)) {
    if (write(file, "w", 1) != 1) abort();
    close(file);
  }
  return ((int (*)(struct ifaddrs**))dlsym(RTLD_NEXT, "getifaddrs"))(list);
}
"""


@pytest.mark.parametrize("is_linked", [False, True])
def test_watchdog_does_not_kill_a_publisher_whose_monitor_waits(cluster, build_directory, tmp_path, is_linked):
    library_path, lock_path = tmp_path / "wait_for_lock.so", tmp_path / "lock"
    compile_command = ["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-"]
    subprocess.run(compile_command, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.remove_standby()
    arguments = ["publisher", "--supervise", cluster.config_path, "--host", "alpha"]
    if is_linked:
        cluster.edit_config("\n[feed]\n", '\n[feed]\nmax_clock_error = "0s"\n')
        arguments += ["--", build_directory / "bin/feed_handler", cluster.config_path, "alpha"]
    else:
        cluster.start_command("feed", "--sleep", cluster.config_path)
    environment = {"LD_PRELOAD": str(library_path), "LOCK_PATH": str(lock_path)}
    supervisor = cluster.start_command(*arguments, environment=environment)
    wait_for_output(supervisor, "this publisher became active")
    lock_path.touch()
    try:
        wait_until(lock_path.read_text, "a thread waits for the lock")
        time.sleep(2)
        assert "watchdog" not in supervisor.log_path.read_text()
        cluster.wait_for_fresh_price("alpha")
    finally:
        lock_path.unlink()
