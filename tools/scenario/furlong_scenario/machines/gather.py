"""Copies each host's records to the feeder's machine, as one ZIP archive on a TCP connection."""

import shutil
import socket
import tempfile
import time
import zipfile
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..system import ScenarioError

TIMEOUT_SECONDS = 60
ACKNOWLEDGEMENT = b"1"


def send_records(directory: Path, own_address: str, server_address: tuple[str, int]) -> None:
    with tempfile.TemporaryFile() as file:
        with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
            for path in directory.rglob("*"):
                archive.write(path, path.relative_to(directory))
        file.seek(0)
        with socket.create_connection(server_address, TIMEOUT_SECONDS, (own_address, 0)) as connection:
            connection.sendfile(file)
            connection.shutdown(socket.SHUT_WR)
            if connection.recv(1) != ACKNOWLEDGEMENT:
                raise ScenarioError(f"the feeder's machine did not store directory={directory}; copy it there")


def store_records(connection: socket.socket, directory: Path) -> None:
    connection.settimeout(TIMEOUT_SECONDS)
    with connection, connection.makefile("rb") as stream, tempfile.TemporaryFile() as file:
        shutil.copyfileobj(stream, file)
        with zipfile.ZipFile(file) as archive:
            archive.extractall(directory)
        connection.sendall(ACKNOWLEDGEMENT)


def receive_records(server: socket.socket, host_addresses: Collection[str], directory: Path) -> list[str]:
    """Return the addresses of the hosts whose records are missing."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    transfers: dict[str, Future[None]] = {}
    with ThreadPoolExecutor(len(host_addresses)) as executor, suppress(TimeoutError):
        while len(transfers) < len(host_addresses):
            server.settimeout(max(deadline - time.monotonic(), 0.001))
            connection, (address, _) = server.accept()
            if address in host_addresses:
                transfers[address] = executor.submit(store_records, connection, directory / address)
            else:
                connection.close()
    return [address for address in host_addresses if address not in transfers or transfers[address].exception()]
