"""The checker requires one unknown loss for a pipe whose collector was killed."""

import pytest
from promises.test_checker import find_violated_promises, named_events  # noqa: F401


@pytest.mark.parametrize("loss_count", [0, 1, 2])
def test_killed_pipe_is_exactly_one_loss(named_events, loss_count):  # noqa: F811
    def modify(events):
        events["status"]["feeds"].append({
            "feed": 3, "next_sequence": 300_000, "lost_packets": 0, "unknown_losses": loss_count,
            "sampling_rate": 1})

    assert ("stated_loss" in find_violated_promises(named_events, modify)) == (loss_count != 1)
