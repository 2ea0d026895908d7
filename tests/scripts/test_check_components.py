import subprocess

import pytest


@pytest.mark.parametrize(
    "path, line, expected_output",
    [
        ("src/client/a.cpp", '#include "segment/slot.hpp"', ""),
        ("src/segment/a.cpp", '#include "client/key_set.hpp"', "segment must not include client/key_set.hpp"),
        ("include/furlong/a.hpp", "#include <core/spin.hpp>", "furlong must not include core/spin.hpp"),
        ("src/protocol/receiver/a.cpp", '#include "transport/udp/udp_socket.hpp"', "protocol must not include"),
        ("src/core/a.cpp", '#include "../node/node.hpp"', "core must not include"),
        ("src/node/a.cpp", 'spdlog::warn("text");', "use get_logger()"),
        ("src/unknown/a.cpp", "", "add the component unknown"),
    ],
)
def test_violation_is_reported(source_directory, tmp_path, path, line, expected_output):
    (tmp_path / path).parent.mkdir(parents=True)
    (tmp_path / path).write_text(line)
    command = [source_directory / "scripts/check-components", path]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == (1 if expected_output else 0)
    assert expected_output in result.stdout
