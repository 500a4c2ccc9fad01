import subprocess

from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS
from promises.history import read_history, select_events
from promises.traffic import FEED_COUNT

ROUNDS = [
    "kill_leader", "pause+two_collectors", "partition_from_peers+collector_killed",
    "failed_fsync+etcd_without_quorum", "old_disk+clock_skew", "power_loss_all"]


def test_promises_hold_under_faults(tmp_path):
    # Freshness is the only promise that is stated in seconds.
    subprocess.run(
        [SOURCE_DIRECTORY / "scripts" / "check-promises.sh", "run", tmp_path, "--nodes=4",
         "--rate=200000", f"--recovery-timeout={TIMEOUT_SECONDS}",
         f"--clock-error={TIMEOUT_SECONDS}", "--ignore=freshness", "--rounds", *ROUNDS], check=True)

    events = read_history(tmp_path / "history.jsonl")
    assert len(select_events(events, "recovery")) == len(ROUNDS)
    assert all(select_events(events, "final")[0]["next_sequences"][:FEED_COUNT])
