import pytest
from system.metadata.test_etcd_loss import site  # noqa: F401
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.collector_streams.test_socket_restarts import open_listener  # noqa: F401


def pytest_runtest_setup(item):
    """--runxfail ignores run=False, and would start every benchmark."""
    if item.config.option.runxfail and not item.get_closest_marker("xfail").kwargs.get("run", True):
        pytest.skip("needs TRAFMAT_SLOW_TESTS=1")
