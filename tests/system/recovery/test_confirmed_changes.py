"""A change of the cluster is confirmed only once a rebuild of etcd would keep it."""

import pytest
from compatibility.test_releases import extract_fixture
from harness.processes import run_trafmat, wait_until
from system.recovery.test_recover import delete_etcd


@pytest.mark.parametrize("change", [("raise-feature-version", 5), ("drain-node", 1)])
def test_change_is_confirmed_only_once_two_disks_have_it(start_cluster, tmp_path, change):
    extract_fixture("0.4.0", tmp_path)
    cluster = start_cluster(node_count=len(list(tmp_path.glob("cluster/node-*"))), feed_count=2)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    paths = list(cluster.directory.glob("node-*/membership"))[1:]
    for path in paths:  # A directory makes the replacement of the file fail.
        path.rename(path.with_suffix(".saved"))
        path.mkdir()
    command = ("admin", *change, "--cluster", cluster.cluster_file)

    result = run_trafmat(*command, "--timeout", "1s", check=False)

    assert result.returncode != 0 and "only 1 of the required 2 nodes" in result.stderr
    for path in paths:
        path.rmdir()
        path.with_suffix(".saved").rename(path)
    run_trafmat(*command)
    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()
    status = cluster.api.get_status()
    if change[0] == "drain-node":
        assert status["nodes"][1]["state"] in ("draining", "drained")
    else:
        assert status["feature_version"] == 5
