import pytest

from furlong_scenario.sandbox import SandboxUnavailableError, find_sandbox_command


@pytest.fixture(scope="session")
def sandbox():
    try:
        find_sandbox_command()
    except SandboxUnavailableError as error:
        pytest.skip(str(error))
