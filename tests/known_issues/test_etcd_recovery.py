"""Restores that omit an etcd member, and a restart that resembles a restore."""

import pytest
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system import test_etcd_restore as restores
from system import test_etcd_startup as members


def check_restore_is_intact(site):
    keys = restores.list_keys(site, 0)
    check_promise("after_backup" not in keys, keys)


@expect_failure("a restored member votes like one that was only down")
@pytest.mark.parametrize("trigger", ["listed", "restored_state_file", "plain_etcd"])
def test_partial_restore_is_not_overwritten(site, trigger):
    restores.create_backup(site)
    path = site.site / "etcd-0" / "etcd.env.state"
    state = path.read_text()
    restores.restore_after_write(site, [0, 1])
    if trigger == "plain_etcd":
        site.etcd_command = ["etcd"]
    elif trigger == "restored_state_file":
        path.write_text(state)

    site.start_processes("etcd-0", "etcd-2")

    check_restore_is_intact(site)


@expect_failure("only a member that joined through `trafmat etcd` waits for its peers")
def test_member_that_joined_with_plain_etcd_cannot_overwrite_a_restore(site):
    members.restore_backup_from_before_an_addition(site)
    # A member that joined without `trafmat etcd` lacks this file.
    (site.data / "etcd-2/member/trafmat-added-member").unlink()

    site.start_processes("etcd-0")
    members.wait_until_etcd_executes(site, "etcd-0")
    site.start_processes("etcd-2")

    keys = wait_until(lambda: site.run_etcdctl("get", "a", "--prefix", "--keys-only").stdout
                      or "does not know this member" in members.read_log(site, "etcd-2"))
    check_promise("after_backup" not in str(keys), keys)


@expect_failure("a member checks its peers only when it starts", strict=False)
def test_paused_member_cannot_overwrite_a_restore(site):
    members.restore_backup_from_before_an_addition(site, stopped_indexes=[0, 1])
    with restores.pause_last_member(site):
        site.start_processes("etcd-0")
        members.wait_until_etcd_executes(site, "etcd-0")

    check_restore_is_intact(site)


@expect_failure("a running etcd does not list an uncommitted addition", strict=False)
@pytest.mark.parametrize(
    "options", [{"peer_command": ["etcd"]}, {"start_order": ["etcd-0", "etcd-2"]}])
def test_added_member_restarts_beside_a_running_peer_that_missed_its_addition(site, options):
    members.restart_added_member_with_outdated_peer(site, False, **options)

    wait_until(lambda: "does not know this member" in members.read_log(site, "etcd-2")
               or site.run_etcdctl("--command-timeout=1s", "get", "a").returncode == 0)
    result = site.run_etcdctl("get", "a")
    check_promise(result.returncode == 0, result.stderr)


@expect_failure("an added member waits for a peer with data, and an empty one for a running etcd")
def test_unstarted_member_joins_through_a_restarted_replaced_member(site):
    members.create_etcd(site)
    members.terminate_members(site, [1])
    members.remove_member(site, 1)
    members.add_member(site, 1)
    members.terminate_members(site, [2])
    members.remove_member(site, 2)
    members.request_addition(site, 2)
    members.wait_until_writable(site, 1)
    members.terminate_members(site, [0, 1])
    site.erase_data("etcd-2")
    members.append_setting(site, members.EXISTING_STATE, ["etcd-2"])

    members.start_member_without_quorum(site, 1)
    site.start_processes("etcd-2")

    process = site.running["etcd-2"]
    wait_until(lambda: process.poll() is not None
               or members.run_member_etcdctl(site, 2, "put", "a", "b").returncode == 0)
    check_promise(process.poll() is None, members.read_log(site, "etcd-2")[-300:])
