import subprocess

from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, is_sanitizer_build
from promises.history import read_history, select_events
from promises.traffic import FEED_COUNT

ROUNDS = [
    "kill_leader", "pause+two_collectors", "partition_from_peers+collector_killed",
    "failed_fsync+etcd_without_quorum", "old_disk+clock_skew", "power_loss_all"]


def run_rounds(directory, rounds, *options):
    if is_sanitizer_build():  # The resident size includes the sanitizer's own memory.
        options = (*options, "--ignore=bounded_memory")
    # Only freshness and seal_latency are stated in seconds.
    subprocess.run(
        [SOURCE_DIRECTORY / "scripts" / "check-promises.sh", "run", directory, "--nodes=4",
         "--rate=200000", f"--recovery-timeout={TIMEOUT_SECONDS}", *options,
         f"--clock-error={TIMEOUT_SECONDS}", "--ignore=freshness", "--ignore=seal_latency",
         "--rounds", *rounds], check=True)
    return read_history(directory / "history.jsonl")


def test_promises_hold_under_faults(tmp_path):
    events = run_rounds(tmp_path, ROUNDS)
    assert len(select_events(events, "recovery")) == len(ROUNDS)
    assert all(select_events(events, "final")[0]["next_sequences"][:FEED_COUNT])
    assert select_events(events, "status")[-1]["feeds"][2]["lost_packets"] > 0


def test_credential_changes_on_a_slow_disk_do_not_block_queries(tmp_path):
    # With this seed, each fsync takes 8 s.
    events = run_rounds(tmp_path, ["slow_disk"] * 2, "--seed=702", "--set", "worker_threads=1")
    assert len(select_events(events, "recovery")) == 2


def test_parts_survive_damaged_disks(tmp_path):
    rounds = ["kill_tile_owner+collector_killed", "bit_flips", "disks_lost_in_turn"]
    events = run_rounds(tmp_path, rounds, "--nodes=6", "--rate=400000")
    assert len(select_events(events, "recovery")) == len(rounds)
    assert select_events(events, "status")[-1]["parts"] > 0


def test_hdr_pipe_and_backup_survive_the_loss_of_a_zone(tmp_path):
    rounds = ["zone_disks_lost+collector_killed", "zone_partitioned+two_collectors"]
    events = run_rounds(
        tmp_path, rounds, "--nodes=7", "--zones=3", "--stdin-format=hdr", "--backups")
    assert len(select_events(events, "recovery")) == len(rounds)
    assert select_events(events, "restored_query", status=200)
    assert select_events(events, "restored_batch", status=200)
    assert select_events(events, "label_query", status=200)
