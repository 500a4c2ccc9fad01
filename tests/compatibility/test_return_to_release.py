"""The runbook's "Return to the previous release"."""

import shutil

import pytest
from harness.processes import BINARY, SOURCE_DIRECTORY, run_trafmat, wait_until
from system.metadata.test_etcd_loss import FIRST_COUNT, site  # noqa: F401
from system.metadata.test_etcd_restore import create_backup, restore_backup

RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.3.0"
NODES = ["node-0", "node-1", "node-2"]
MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
def test_return_keeps_the_backup_and_revives_no_token(site, monkeypatch):  # noqa: F811
    def install_binary(path):
        monkeypatch.setattr("harness.processes.BINARY", str(path))
        site.etcd_command = [str(path), "etcd"]

    def request_status(name):
        return site.connect_as(name).request("GET", "/v1/feeds").status

    install_binary(RELEASE_BINARY)
    site.create_cluster(etcd_count=3)
    create_backup(site)
    install_binary(BINARY)
    site.start_processes(*MEMBERS, *NODES)
    site.send_headers(begin=FIRST_COUNT)
    site.wait_until_healthy()
    site.run_as("operator", "admin", "remove-credential", "ana")
    site.stop_processes()

    install_binary(RELEASE_BINARY)
    restore_backup(site, NODES)
    site.erase_data(*MEMBERS)
    fresh_directory = site.directory / "fresh"
    run_trafmat("init", "--output-dir", fresh_directory, "--hosts", "localhost", "--feeds", 1)
    for node, member in zip(NODES, MEMBERS):
        (site.data / node / "credentials.json").unlink()
        shutil.copy(fresh_directory / "node-0" / "credentials.json", site.site / node)
        (site.site / member / "etcd.env.state").unlink()
        with open(site.site / member / "etcd.env", "a") as environment:
            environment.write("ETCD_INITIAL_CLUSTER_TOKEN=return-1\n")
    site.start_processes(*MEMBERS)
    site.recover_etcd(site.write_inventories(range(3)))
    site.start_processes(*NODES)

    assert [request_status(name) for name in ("ana", "operator", "feed-0")] == [401] * 3
    shutil.copy(fresh_directory / "tokens" / "operator.token", site.site / "tokens")
    site.wait_until_healthy()
    for name, *options in [("ana", "--roles", "analyst"), ("feed-0", "--feeds", 0)]:
        site.run_as("operator", "admin", "remove-credential", name, check=False)  # From `init`.
        token = site.run_as("operator", "admin", "add-credential", name, *options).stdout
        (site.site / "tokens" / f"{name}.token").write_text(token)
        wait_until(lambda: request_status(name) != 401)
    site.check_feed(FIRST_COUNT)
