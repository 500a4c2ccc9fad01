"""Two linked sFlow switches without --sflow-exclude-ports."""

from system.sampling.test_repeated_samples import count_samples
from system.sampling.test_sflow_repeated_traffic import make_datagram
from known_issues.expected_failures import check_promise, expect_failure


@expect_failure("only a packet that both samplers draw shows the link")
def test_linked_switches_count_once_before_they_draw_the_same_packet(tmp_path):
    count, is_stated = count_samples(tmp_path, [datagram for index in range(100) for datagram in (
        make_datagram(1, index, index, (1, 1, 49), 2 * index),
        make_datagram(2, index, index, (49, 49, 2), 2 * index + 1))])

    assert count == 100 or is_stated
    check_promise(count == 100, f"valid_packets={count}")
