"""Marks and checks for the tests of docs/known-issues.md."""

import os

import pytest

RUNS_SLOW_TESTS = os.environ.get("TRAFMAT_SLOW_TESTS") == "1"


class BrokenPromiseError(Exception):
    """The only expected failure. It is no AssertionError, which the harness raises in a set-up."""


def check_promise(is_kept, observation):
    if not is_kept:
        raise BrokenPromiseError(observation)


def expect_failure(reason, strict=True):
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=strict)


def expect_slow_failure(reason):
    """For a test that depends on timing or takes over 30 s. Its result depends on the host."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, run=RUNS_SLOW_TESTS)
