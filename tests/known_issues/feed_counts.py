"""The counts of feed 0, for the tests of collectors."""

import json

from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise

COUNT_NAMES = ["valid_packets", "lost_packets", "unknown_losses", "unobserved_seconds"]


def wait_for_feed_counts(cluster, min_count, count_name="valid_packets"):
    def get_counts():
        status = cluster.api.get_status()["feeds"][0]
        if status.get(count_name, -1) < min_count:
            return None
        return {name: status[name] for name in COUNT_NAMES}

    return wait_until(get_counts)


def wait_for_summary_counts(cluster, summary):
    """Waits for all that the `collect` with `summary` has sent, including a final loss."""
    return wait_for_feed_counts(cluster, summary["next_sequence"], "seen_packets")


def wait_for_command_counts(cluster, result):
    """`result` is that of run_collect()."""
    return wait_for_summary_counts(cluster, json.loads(result.stdout))


def stop_collector(cluster, collector):
    """Returns the feed's final counts. `collector` has --format=json."""
    collector.terminate()
    output, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages
    return wait_for_summary_counts(cluster, json.loads(output))


def check_exact_or_stated(counts, expected_count):
    """`counts` is a result of the functions above, or of `analyze`."""
    check_promise(counts["valid_packets"] == expected_count or counts.get("unknown_losses"),
                  f"expected_count={expected_count}: {counts}")
