"""The time limits under scans and 300 analysts. Needs an idle machine with 32 cores."""

import pytest
from known_issues.expected_failures import RUNS_SLOW_TESTS
from known_issues.test_time_limits import list_timing_violations


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_scanner_benchmark_meets_its_time_limits(tmp_path):
    arguments = ["scanner", "--rate=96M", "--duration=48s", "--seed=7"]
    assert list_timing_violations(arguments, tmp_path) == []
