"""A corrupt copy on a nearly full disk, with only one other copy."""

import time

from known_issues.expected_failures import check_promise, expect_slow_failure
from system.storage.test_corruption_on_full_disks import get_file_size, interrupt_repair


@expect_slow_failure("only the new file records that repair has deleted its predecessor")
def test_repair_that_stops_before_its_first_write_continues_on_a_full_disk(start_cluster):
    cluster, path, file_bytes = interrupt_repair(start_cluster)
    path.unlink()
    cluster.start("--set", "disk_quota=1KiB", "--set", "repair_rate=64MiB")
    time.sleep(15)

    check_promise(get_file_size(path) >= file_bytes, f"{get_file_size(path)} of {file_bytes} bytes")
