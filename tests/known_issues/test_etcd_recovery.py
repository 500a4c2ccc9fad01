"""Restores that `trafmat etcd` cannot notice."""

import pytest
from known_issues.expected_failures import check_promise, expect_failure
from system import test_etcd_restore as restores


@expect_failure("only `trafmat etcd` notices a restore, by a newer or missing etcd.env.state")
@pytest.mark.parametrize("trigger", ["restored_state_file", "plain_etcd"])
def test_unnoticed_restore_is_not_overwritten(site, trigger):
    restores.create_backup(site)
    path = site.site / "etcd-0" / "etcd.env.state"
    state = path.read_text()
    restores.restore_after_write(site, [0, 1])
    if trigger == "plain_etcd":
        site.etcd_command = ["etcd"]
    else:
        path.write_text(state)

    site.start_processes("etcd-0", "etcd-2")

    keys = restores.list_keys(site, 0)
    check_promise("after_backup" not in keys, keys)
