"""Marks the test of a bug of docs/known-issues.md."""

import pytest


class OpenBugError(Exception):
    """The one failure that the test expects. A failed assertion about its set-up still fails it."""


def expect_failure(bug_name, is_race=False):
    return pytest.mark.xfail(reason=bug_name, raises=OpenBugError, strict=not is_race)
