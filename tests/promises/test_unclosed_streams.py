"""The checker requires one unknown loss and one gap for a pipe whose collector was killed."""

import pytest
from promises.check_loss import check_gaps
from promises.model import Model
from promises.sample_history import TRAFFIC, encode_events
from promises.test_checker import find_violated_promises, named_events  # noqa: F401


@pytest.mark.parametrize("loss_count", [0, 1, 2])
def test_killed_pipe_is_exactly_one_loss(named_events, loss_count):  # noqa: F811
    def modify(events):
        events["status"]["feeds"].append({
            "feed": 3, "next_sequence": 300_000, "lost_packets": 0, "unknown_losses": loss_count,
            "sampling_rate": 1})

    assert ("stated_loss" in find_violated_promises(named_events, modify)) == (loss_count != 1)


@pytest.mark.parametrize("sequences, seconds, is_accepted", [
    ((0, 70_001), 0.4, False), ((0, 70_001), 0.5, True), ((0, 70_001), 1.5, True),
    ((0, 70_001), 1.6, False), ((0, 70_000), 0, True), ((0, 70_000), 0.5, False),
    ((70_001, 300_000), 0, True), ((70_001, 300_000), 0.5, False)])
def test_downtime_is_unobserved_only_before_the_next_pipe(
        named_events, sequences, seconds, is_accepted):  # noqa: F811
    """The killed pipe has 70,000 headers, and runs from 1 to 1.5. The next runs from 2 to 2.5."""
    killed = named_events["killed_stdin"] | {"exit_time": 1.5}
    model = Model(encode_events(named_events | {"killed_stdin": killed}), TRAFFIC)
    violations = check_gaps({"feed": 3, "unobserved_seconds": seconds}, *sequences, {}, model)
    assert (not list(violations)) == is_accepted
