"""The checker accepts a correct history, and names the promise that each modification violates."""

import copy
import functools
import operator

import pytest
from promises.check_loss import check_unobserved_time
from promises.checker import PROMISES, check_history
from promises.sample_history import (
    KEY, TRAFFIC, encode_events, format_time, make_batch, make_named_events, make_query,
    make_request, make_sealed_answer)
from promises.schedule import draw_rounds, is_in_fault_model

NOT_SEALED = {"error": "not_sealed"}


def set_fields(*path, **fields):
    return lambda events: functools.reduce(operator.getitem, path, events).update(fields)


def add_to_field(*path, amount):
    def modify(events):
        functools.reduce(operator.getitem, path[:-1], events)[path[-1]] += amount
    return modify


def add_event(event):
    return set_fields(added=event)


def move_event(name, time):
    return set_fields(name, begin=time, end=time + 0.5)


def copy_body(source, destination, keep=()):
    def modify(events):
        kept = {name: events[destination]["body"][name] for name in keep}
        events[destination]["body"] = events[source]["body"] | kept
    return modify


def use_revoked_credential(time):
    def modify(events):
        move_event("remove_credential", time - 1)(events)
        events["revoked"].update(status=403, begin=time, end=time + 0.5)
    return modify


def refuse_added_credential(time):
    def modify(events):
        move_event("remove_credential", time + 1)(events)
        events["revoked"].update(begin=time, end=time + 0.5)
    return modify


def expire_time(time):
    """etcd is lost at 20, and the cluster has recovered at 25."""
    return set_fields(
        etcd_loss={"type": "fault", "begin": 20, "end": 23, "name": "etcd_data_loss"},
        recovery={"type": "recovery", "begin": 23, "end": 25, "names": ["etcd_data_loss"]},
        expired=make_query(28, {"error": "expired"}, 410, at=format_time(time)))


def make_skipped_intervals(events, time):
    """Returns a history at `time` in which the second interval is skipped."""
    event = copy.deepcopy(events["interval_peaks"]) | {"begin": time, "end": time + 0.5}
    step = event["body"]["points"][1]["step"]
    step.update(peak_cuts=0, skipped_peak_cuts=1, peaks=dict.fromkeys(step["peaks"]))
    return event


def omit_retired_feed(acknowledgement_time, included_time=None):
    """Feed 4 is retired in [6, 6.5], and only an answer at included_time has its window 0."""
    def modify(events):
        del events["all_now"], events["all_latest"]
        events["added_feed_append"]["end"] = acknowledgement_time
        if included_time is not None:
            events["added"] = events["all_with_retired"] | {
                "begin": included_time, "end": included_time + 0.5}
        copy_body("merged", "all_with_retired")(events)
    return modify


def apply_all(*modifications):
    def modify(events):
        for modification in modifications:
            modification(events)
    return modify


def state_lost_period(name):
    return set_fields(name, "body", lost_periods=[{"from": format_time(0), "to": format_time(5)}],
                      is_exact={"top_sources": False, "top_destinations": False})


LOSE_PERIOD = apply_all(state_lost_period("report"), set_fields(takeover={
    "type": "fault", "begin": 4, "end": 5, "name": "forced_takeover", "forced_feeds": [0]}))

MODIFICATIONS = {
    "durability": {
        "log_is_short": add_to_field("final", "next_sequences", 0, amount=-1),
        "gap_after_acknowledgement": add_event(
            make_batch(20, 0, 1_200_000, 5, 0, 409, error="gap", next_sequence=300_000)),
        "sealed_window_is_not_found": move_event("not_sealed", 11),
        "retired_feed_blocks_a_window": move_event("all_not_sealed", 8),
    },
    "exactly_once": {
        "log_is_long": add_to_field("final", "next_sequences", 2, amount=1),
        "retry_is_appended": add_event(make_batch(20, 0, 0, 300_000, 0)),
        "concurrent_retry_is_appended": add_event(make_batch(1, 0, 0, 300_000, 0)),
        "file_is_sent_twice": add_to_field("resumed_file", "summary", "next_sequence", amount=1000),
        "log_exceeds_killed_collector_input": set_fields("killed_stdin", count=69_999),
        "spool_is_delivered_twice": set_fields("next_stdin", "summary", recovered_packets=70_000),
        "counter_is_wrong": add_to_field("status", "feeds", 0, "valid_packets", amount=1),
        "answer_exceeds_log": add_to_field("open", "body", "windows", 0, "sequence_end", amount=9),
    },
    "batch_rules": {
        "conflict_is_acknowledged": add_event(
            make_batch(20, 1, 100_000, 200_000, 1, duplicate=True)),
        "first_batch_is_a_duplicate": set_fields("second_append", "body", duplicate=True),
        "retired_feed_accepts": move_event("added_feed_append", 7),
        "voided_batch_is_appended": set_fields("second_append", voided=True),
        "gap_is_acknowledged": add_event(make_batch(20, 1, 300_001, 5, 1)),
        "overlap_is_acknowledged": add_event(make_batch(20, 1, 5, 299_995, 1, duplicate=True)),
        "duplicate_is_refused": add_event(
            make_batch(20, 1, 0, 100_000, 1, 409, error="conflict", next_sequence=300_000)),
    },
    "collector_retries": {"collector_fails": set_fields("killed_file", killed=False, exit_code=1)},
    "window_bounds": {
        "sequence_end_is_wrong": add_to_field(
            "latest", "body", "windows", 0, "sequence_end", amount=1),
        "sequence_begin_is_wrong": add_to_field(
            "latest", "body", "windows", 0, "sequence_begin", amount=-1),
        "partial_window_is_marked_sealed": copy_body("lagging_open", "latest", keep=["state"]),
        "other_index_is_returned": set_fields("merged", "parameters", index="1"),
    },
    "exact_answers": {
        "link_is_missing": add_to_field("latest", "body", "unique_links", amount=-1),
        "packet_is_counted_twice": add_to_field(
            "open", "body", "top_sources", 9, "value", amount=1),
        "ranking_is_reversed": lambda events: events["latest"]["body"]["top_fan_in"].reverse(),
        "metrics_are_of_another_window": copy_body("lagging_now", "latest", keep=["windows"]),
        "filter_is_ignored": set_fields("filtered", "parameters", destinations="0.0.0.0/1"),
        "group_is_ignored": set_fields("latest", "parameters", group=8),
        "drill_down_lacks_a_link": add_to_field(
            "drill_down", "body", "feeds", 0, "sent_links", amount=-1),
        "heat_map_lacks_a_packet": add_to_field("heat_map", "body", "packets", 3, 5, amount=-1),
        "label_lacks_a_link": add_to_field(
            "label_query", "body", "top_source_links", 2, "value", amount=-1),
        "label_pair_is_missing": lambda events: events["label_matrix"]["body"]["pairs"].pop(),
        "labels_are_of_another_version": set_fields("label_query", "body", label_version="0-a"),
        "export_has_other_records": set_fields("export", "body", record_digest=""),
    },
    "complete_answers": {
        "feed_is_omitted": set_fields("early_now", "parameters", feeds="0,1"),
        "added_feed_is_omitted": copy_body("all_without_retired", "all_now"),
        "retirement_removes_a_window": copy_body("merged", "all_with_retired"),
        "window_sealed_before_retirement_is_omitted": omit_retired_feed(5.9),
        "previously_included_window_is_omitted": omit_retired_feed(7, included_time=7),
        "subsequently_included_window_is_omitted": omit_retired_feed(7, included_time=9),
        "retired_feed_is_live": move_event("all_now", 8),
    },
    "stated_loss": {
        "loss_is_omitted": set_fields("merged", "body", "windows", 2, lost_packets=0),
        "loss_is_counted_twice": add_to_field(
            "range", "body", "windows", 2, "lost_packets", amount=1000),
        "cut_omits_its_loss": lambda events: events["all_latest"]["body"].pop("lost_packets"),
        "loss_is_invented": set_fields("status", "feeds", 0, unknown_losses=1),
        "unobserved_time_is_invented": set_fields("status", "feeds", 0, unobserved_seconds=1e-6),
        "closed_pipe_is_a_loss": set_fields("killed_stdin", terminated=True, has_key=True),
        "followed_window_is_sampled": set_fields(
            "follow", "body", "answers", 0, "windows", 0, sampling_rate=2),
    },
    "skipped_packets": {
        "reason_is_wrong": apply_all(*(
            add_to_field("window_list", "body", "feeds", 0, "windows", 0, "skipped_by_reason",
                         reason, amount=amount)
            for reason, amount in [("ipv6", 1), ("other", -1)])),
        "cut_omits_them": lambda events: events["merged"]["body"].pop("skipped_by_reason"),
        "feed_counts_one_twice": add_to_field(
            "status", "feeds", 0, "skipped_by_reason", "ipv6", amount=1),
        "report_omits_them": set_fields("final_report", "body", "feeds", 1, skipped_by_reason={}),
    },
    "immutable_answers": {
        "bytes_change": set_fields("repeated", "body", cached=True),
        "window_time_changes": set_fields("past", "body", "windows", 0, time_end=format_time(1)),
    },
    "monotonic_prefixes": {
        "now_is_behind_latest": move_event("lagging_now", 13),
        "now_moves_backward": add_event(make_query(11.6, make_sealed_answer(6), at="now")),
        "latest_moves_backward": add_event(make_query(13, make_sealed_answer(7), index="latest")),
        "open_moves_backward": move_event("lagging_open", 13),
        "open_is_behind_an_index": add_event(make_query(10.4, make_sealed_answer(8), index="8")),
        "other_level_is_behind": add_event(make_query(13, NOT_SEALED, 404, at="now", level=20)),
    },
    "past_times": {
        "past_is_ahead_of_later_now": copy_body("latest", "past"),
        "past_is_behind_earlier_now": set_fields("past", "parameters", at=format_time(14)),
        "history_point_is_early": set_fields("history", "body", "points", 1, time=format_time(3)),
        "window_ends_before_it_is_sent": set_fields(
            "lagging_now", "body", "windows", 0, time_end=format_time(5)),
    },
    "freshness": {
        "now_is_stale": move_event("lagging_now", 15.6),
        "open_is_stale": move_event("lagging_open", 20.6),
        "addition_is_late": set_fields("label_query", status=401, body={"error": "refused"}),
        "revocation_is_late": set_fields("revoked", status=403),
        "revocation_is_late_after_a_fault": use_revoked_credential(37.9),
        "addition_is_late_after_a_fault": refuse_added_credential(38.1),
    },
    "seal_latency": {"answer_is_late": set_fields("seal_probe", end=15.1)},
    "listings": {
        "window_is_not_listed": set_fields("window_list", "parameters", limit=2),
        "feed_is_not_listed": set_fields("window_list", "parameters", feeds="0,1"),
        "windows_expire_without_retention": set_fields(
            "window_list", "body", "feeds", 0, index_begin=1),
        "history_is_reversed": lambda events: events["history"]["body"]["points"].reverse(),
    },
    "time_ranges": {
        "acknowledged_frame_is_omitted": set_fields(
            "range", "body", "windows", 0, valid_end=0, sequence_end=0),
        "later_frame_is_included": move_event("append", 8),
        "feed_is_omitted": lambda events: events["range"]["body"]["windows"].pop(4),
        "range_differs": set_fields("range", "body", to=format_time(6)),
        "sealed_boundary_moves": set_fields(
            "repeated_range", "body", "windows", 2, valid_begin=1, sequence_begin=1),
    },
    "peaks": {
        "interval_differs_from_its_range": add_to_field(
            "interval_peaks", "body", "points", 0, "step", "peaks", "max_fan_out", "value",
            amount=1),
        "intervals_omit_a_packet": add_to_field(
            "interval_peaks", "body", "points", 1, "step", "peaks", "valid_packets", "value",
            amount=-1),
        "interval_repeats": set_fields(
            "interval_peaks", "body", "points", 1, "step", peak_cuts=2),
        "interval_stays_skipped": lambda events: events.update(
            interval_peaks=make_skipped_intervals(events, 20)),
        "evaluated_interval_becomes_skipped": lambda events: events.update(
            skipped=make_skipped_intervals(events, 21),
            evaluated=events["interval_peaks"] | {"begin": 22, "end": 23}),
        "skipped_window_is_not_stated": set_fields(
            "window_peaks", "body", "points", 1, "step", skipped_windows=0),
        "window_peak_is_too_low": add_to_field(
            "window_peaks", "body", "points", 1, "step", "peaks", "unique_links", "value",
            amount=-1),
    },
    "reports": {
        "value_is_no_lower_bound": add_to_field(
            "report", "body", "top_sources", 3, "value", amount=1),
        "exact_ranking_omits_an_address": lambda events: events["report"]["body"][
            "top_destinations"].pop(2),
        "steps_count_a_packet_twice": add_to_field(
            "report", "body", "steps", 0, "valid_packets", amount=1),
        "packets_are_never_counted": lambda events: events["final_report"].update(
            body=events["report"]["body"]),
        "packets_stay_unranked": set_fields("final_report", "body", unranked_packets=1),
        "lost_period_has_no_cause": state_lost_period("report"),
        "lost_period_hides_a_wrong_bound": apply_all(LOSE_PERIOD, add_to_field(
            "report", "body", "top_sources", 3, "value", amount=-1)),
        "lost_period_hides_a_feed_without_expiry": apply_all(
            LOSE_PERIOD, copy_body("report", "final_report")),
        "report_with_an_end_is_no_bound": apply_all(
            set_fields("report", "parameters", to=format_time(5)),
            add_to_field("report", "body", "top_sources", 3, "value", amount=-1)),
        "count_decreases": lambda events: events.update(
            later=events["report"] | {"begin": 22, "end": 23}, report=events["final_report"] | {
                "type": "report"}),
    },
    "following": {
        "gap": set_fields("follow", "parameters", cursor="17,0:0"),
        "repeat": set_fields("follow", "parameters", cursor="17,0:2"),
        "cursor_skips_a_window": set_fields("follow", "body", cursor="17,0:4"),
    },
    "retention": {
        "expired_without_retention": set_fields("not_sealed", status=410),
        "time_before_a_recovery_expires": expire_time(12),
        "time_after_a_recovery_expires": expire_time(27),
        "floor_without_retention": set_fields("status", "feeds", 0, retention_floor=1 << 27),
    },
    "feed_names": {
        "former_feed_is_selected": set_fields("use_name", "body", "feeds", 0, feed=0),
        "name_is_unknown": set_fields("use_name", status=400, body={"error": "invalid_argument"}),
        "delayed_rename_undoes_a_later_one": apply_all(
            set_fields("first_name", status=0), set_fields("use_name", "body", "feeds", 0, feed=0)),
        "refused_rename_applies": set_fields("moved_name", status=409),
    },
    "labels": {
        "replaced_table_is_used": move_event("first_labels", 5),
        "other_version_is_used": set_fields("label_query", "parameters", label_version="0-a"),
        "table_is_unknown": set_fields("label_query", status=400, body={
            "error": "invalid_argument", "message": "group=members is no label table"}),
    },
    "backups": {
        "acknowledged_batch_is_missing": move_event("backup", 12),
        "feed_is_missing": lambda events: events["restored_status"]["feeds"].pop(),
        "window_differs": add_to_field("restored_query", "body", "unique_links", amount=1),
        "window_is_lost": set_fields("restored_query", status=500),
        "feed_does_not_continue": set_fields("restored_batch", status=409),
        "later_batch_is_missing": set_fields("restored_batch", first=200_000),
        "audit_record_is_missing": set_fields("restored_audit", "body", records=[]),
    },
    "credentials": {
        "role_is_exceeded": set_fields("forbidden", status=200),
        "restart_loses_a_revocation": move_event("forbidden", 42),
    },
    "audit": {"record_is_missing": set_fields("audit", "body", records=[])},
    "no_leaks": {"key_is_found": set_fields("leak_search", leaks=["node-0.log has the key"])},
    "explicit_refusals": {
        "retry_after_is_missing": set_fields("unavailable", retry_after=False),
        "first_removal_finds_no_credential": set_fields("remove_credential", status=404),
        "internal_error": set_fields("refused", status=500),
        "active_feed_is_not_found": move_event("retired_feed_batch", 3),
    },
    "no_crashes": {
        "node_aborts": set_fields("failed_start", exit_code=-6),
        "node_exits_before_the_fault": set_fields("failed_start", begin=0, end=29),
        "node_exits_after_the_fault": set_fields("failed_start", end=36),
        "node_exits_without_a_failed_call": set_fields("failed_fsync", failed_syncs=0),
        "node_refuses_a_working_disk": set_fields("failed_fsync", failure_end=30.5),
        "node_exits_for_another_reason": set_fields("failed_start", log="error\n"),
        "node_without_fault_exits": set_fields("failed_start", host="node-2"),
    },
    "bounded_memory": {"peak_above_limit": set_fields("status", memory=[[1, 2], [3, 2]])},
    "recovery": {
        "timeout": add_event({"type": "timeout", "expected": "a healthy cluster"}),
        "run_is_incomplete": lambda events: events.pop("final"),
    },
}


@pytest.fixture(scope="module")
def named_events():
    return make_named_events()


def find_violated_promises(named_events, modify):
    modified = copy.deepcopy(named_events)
    modify(modified)
    return {violation.promise for violation in check_history(encode_events(modified), TRAFFIC, KEY)}


def test_correct_history_has_no_violations(named_events):
    assert check_history(encode_events(named_events), TRAFFIC, KEY) == []


def test_concurrent_answers_may_have_either_order(named_events):
    assert not find_violated_promises(named_events, move_event("lagging_now", 12.4))


def test_latest_may_precede_an_earlier_now_of_uneven_feeds(named_events):
    assert not find_violated_promises(named_events, set_fields("all_latest", begin=5.6, end=5.9))


def test_skipped_interval_may_be_evaluated_later(named_events):
    def modify(events):
        events["skipped"] = make_skipped_intervals(events, 19)
        events["evaluated"] = events.pop("interval_peaks")

    assert not find_violated_promises(named_events, modify)


def test_report_may_state_a_lost_period_after_a_forced_takeover(named_events):
    assert not find_violated_promises(named_events, LOSE_PERIOD)


def test_terminated_collector_must_deliver_what_it_has_read(named_events):
    events = copy.deepcopy(named_events)
    events["killed_stdin"].update(terminated=True, has_key=True, count=300_000)
    violations = check_history(encode_events(events), TRAFFIC, KEY)
    assert "only 70000 headers arrived" in [violation.message for violation in violations]


@pytest.mark.parametrize("seconds, time, is_killed, is_accepted", [
    (1.5, 18, True, True), (1.6, 18, True, False), (0.1, 1.9, True, False),
    (1e-6, 18, False, False)])
def test_unobserved_time_must_lie_between_a_failed_pipe_and_its_successor(
        named_events, seconds, time, is_killed, is_accepted):
    runs = [named_events["killed_stdin"]] * is_killed + [named_events["next_stdin"]]
    violations = check_unobserved_time(
        [{"feed": 3, "unobserved_seconds": seconds}], set(), runs, {"end": time})
    assert (not list(violations)) == is_accepted


@pytest.mark.parametrize("seconds, is_accepted", [(5, True), (5.1, False)])
def test_unobserved_time_of_consecutive_failed_pipes_counts_once(seconds, is_accepted):
    runs = [{"feed": 3, "begin": 1, "end": 2, "summary": None},
            {"feed": 3, "begin": 3, "end": 4, "summary": None},
            {"feed": 3, "begin": 5, "end": 6, "summary": {"packets": 1}}]
    violations = check_unobserved_time(
        [{"feed": 3, "unobserved_seconds": seconds}], set(), runs, {"end": 18})
    assert (not list(violations)) == is_accepted


@pytest.mark.parametrize("name", ["etcd_data_loss", "etcd_down"])
def test_repeated_removal_may_find_no_credential_only_after_recover(named_events, name):
    def modify(events):
        events["repeat"] = events["remove_credential"] | {"status": 404, "begin": 4.6, "end": 4.9}
        events["remove_credential"]["status"] = 0
        events["etcd_fault"] = {"type": "fault", "begin": 4.1, "end": 4.5, "name": name}

    assert find_violated_promises(named_events, modify) == (
        {"explicit_refusals"} if name == "etcd_down" else set())


@pytest.mark.parametrize("time, has_fault", [(17, False), (31, True)])
def test_node_keeps_the_credential_of_the_label_analyst(named_events, time, has_fault):
    refusal = make_query(time, {"error": "unauthorized"}, 401) | {"type": "label_query"}
    promises = find_violated_promises(named_events, add_event(refusal))
    assert ("credentials" in promises) != has_fault


@pytest.mark.parametrize("handles_sigterm", [False, True])
def test_sigterm_may_kill_only_a_collector_that_is_starting(named_events, handles_sigterm):
    modify = set_fields("killed_stdin", killed=False, terminated=True, has_key=False,
                        exit_code=-15, handles_sigterm=handles_sigterm)
    assert ("collector_retries" in find_violated_promises(named_events, modify)) == handles_sigterm


@pytest.mark.parametrize("end_time, is_accepted", [(0.5, False), (19, True)])
def test_range_may_expire_only_after_the_last_frame_of_a_forced_feed(
        named_events, end_time, is_accepted):
    modify = set_fields(
        takeover={"type": "fault", "begin": 20, "end": 21, "name": "forced_takeover",
                  "forced_feeds": [0]},
        expired=make_request(22, "range", 410, body={"error": "expired"}, endpoint="query",
                             parameters={"from": format_time(0), "to": format_time(end_time)}))
    assert ("explicit_refusals" not in find_violated_promises(named_events, modify)) == is_accepted


def test_time_during_a_recovery_may_expire(named_events):
    assert not find_violated_promises(named_events, expire_time(22))


def test_added_credential_may_be_unknown_for_three_seconds_after_a_fault(named_events):
    assert not find_violated_promises(named_events, refuse_added_credential(37.9))


@pytest.mark.parametrize("acknowledgement_time", [6.2, 7])
def test_window_sealed_during_or_after_retirement_is_optional(named_events, acknowledgement_time):
    assert not find_violated_promises(named_events, omit_retired_feed(acknowledgement_time))


@pytest.mark.parametrize(
    "promise, name", [(promise, name) for promise in PROMISES for name in MODIFICATIONS[promise]])
def test_modified_history_violates_promise(named_events, promise, name):
    assert promise in find_violated_promises(named_events, MODIFICATIONS[promise][name])


def test_random_rounds_are_repeatable_and_in_the_fault_model():
    rounds = draw_rounds(7, 500)
    assert rounds == draw_rounds(7, 500)
    assert sum(map(len, rounds)) == 500
    assert all(map(is_in_fault_model, rounds))
