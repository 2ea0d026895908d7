import pytest

from support.namespaces import require_sandbox_command


@pytest.fixture(scope="session")
def sandbox():
    require_sandbox_command()
