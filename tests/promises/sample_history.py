"""A correct history for the checker's tests, with answers from the brute-force reference."""

import collections
import copy
import ipaddress
import json
from datetime import datetime, timezone

import numpy as np
from harness.reference import HEADER, anonymize_addresses, compute_links, compute_metrics
from promises.check_peaks import get_maximum
from promises.captures import list_drops
from promises.exports import RECORD, compute_digest
from promises.labels import make_label_table
from promises.traffic import CONFLICT_STREAM, SKIP_REASONS, Traffic

KEY = bytes(range(32))
TRAFFIC = Traffic(1)
LEVEL = 17
# The (stream, offset, count) parts of each feed. Feed 0 exceeds the period of its stream, a retry
# with other content won in feed 1, and feed 3 begins with part of a killed collector's input.
# Feed 4 is added and retired.
FEED_PARTS = [
    [(0, 0, 1_200_000)],
    [(1, 0, 100_000), (CONFLICT_STREAM, 100_000, 200_000)],
    [(2, 0, 300_000)],
    [(3, 500, 70_000), (3, 900_000, 230_000)],
    [(0, 0, 140_000)]]
HEADERS = [
    np.frombuffer(b"".join(
        TRAFFIC.streams[stream].read_bytes(offset, count) for stream, offset, count in parts),
        HEADER)
    for parts in FEED_PARTS]

PREFIX = "128.0.0.0/1"


def select_headers(ranges):
    """ranges maps each feed to (valid_begin, valid_end)."""
    return np.concatenate([
        HEADERS[feed][HEADERS[feed]["status"] == 0][begin:end]
        for feed, (begin, end) in ranges.items()])


def select_prefix(headers, field):
    return headers[anonymize_addresses(KEY, headers[field]) >= 1 << 31]


def get_acceptance_time(feed, valid_end):
    return [10.2 if valid_end > 300_000 else 1.2, 3.2, 2.2, 2.2, 1.2][feed]


def make_quality(lost_count, unknown_count=0):
    return {"lost_packets": lost_count, "unknown_losses": unknown_count, "sampling_rate": 1}


def count_lost_packets(feed, begin, end):
    """Feed 2 is a capture with drops. A cut up to its end is a time range, with the last drop."""
    is_valid = HEADERS[feed]["status"] == 0
    end += end == is_valid.sum()
    return sum(count for sequence, count in list_drops(0, len(is_valid))
               if feed == 2 and begin <= is_valid[:sequence].sum() < end)


def count_skipped_packets(feed, begin=0, end=None):
    statuses = HEADERS[feed]["status"][begin:end]
    return collections.Counter(
        SKIP_REASONS[min(status, len(SKIP_REASONS)) - 1] for status in statuses[statuses > 0])


def add_skipped_packets(cut):
    for window in cut["windows"]:
        window["skipped_by_reason"] = count_skipped_packets(
            window["feed"], window["sequence_begin"], window["sequence_end"])
    return cut | {"skipped_by_reason": sum(
        (window["skipped_by_reason"] for window in cut["windows"]), collections.Counter())}


def make_cut(ranges, state="sealed"):
    windows = []
    for feed, (begin, end) in ranges.items():
        sequences = np.flatnonzero(HEADERS[feed]["status"] == 0)
        windows.append({
            "feed": feed, "index": begin >> LEVEL, "valid_begin": begin, "valid_end": end,
            "sequence_begin": sequences[begin - 1] + 1 if begin else 0,
            "sequence_end": sequences[end - 1] + 1,
            "time_end": format_time(get_acceptance_time(feed, end)),
            # Feed 3 begins with a pipe whose collector was killed.
            **make_quality(count_lost_packets(feed, begin, end), int(feed == 3 and begin == 0))})
    unknown_count = sum(window["unknown_losses"] for window in windows)
    lost_count = sum(window["lost_packets"] for window in windows)
    return add_skipped_packets({
        "state": state, "level": LEVEL, "windows": windows, "missing_feeds": [],
        **(make_quality(lost_count, unknown_count) if lost_count or unknown_count else {})})


def make_answer(ranges, state="sealed"):
    return make_cut(ranges, state) | compute_metrics(KEY, select_headers(ranges))


def make_sealed_answer(index, feeds=(0,)):
    return make_answer({feed: (index << LEVEL, index + 1 << LEVEL) for feed in feeds})


def make_query(time, body, status=200, endpoint="query", **parameters):
    return {"type": "query", "begin": time, "end": time + 0.5, "status": status, "body": body,
            "node": 0, "endpoint": endpoint, "retry_after": status == 503,
            "parameters": {"level": LEVEL, "feeds": "0"} | parameters}


def make_batch(time, feed, first, count, stream, status=200, **body):
    defaults = {"next_sequence": first + count, "duplicate": False} if status == 200 else {}
    return {"type": "batch", "begin": time, "end": time + 0.5, "feed": feed, "first": first,
            "count": count, "stream": stream, "voided": False, "status": status,
            "retry_after": status == 503, "body": defaults | body}


def make_collector(time, feed, offset, count, first_sequence=None, resumed_count=0):
    """A collector without first_sequence was killed."""
    killed = first_sequence is None
    summary = None if killed else {
        "first_sequence": first_sequence, "next_sequence": first_sequence + count - resumed_count,
        "resumed_packets": resumed_count, "total_packets": count - resumed_count}
    return {"type": "collector", "begin": time, "end": time + 0.5, "feed": feed, "offset": offset,
            "count": count, "input": "file" if feed == 2 else "stdin", "killed": killed,
            "has_drops": feed == 2,
            "contested": False, "exit_code": -9 if killed else 0, "summary": summary}


def format_time(time):
    return datetime.fromtimestamp(time, timezone.utc).isoformat()


def make_request(time, event_type, status=200, body=None, **fields):
    return {"type": event_type, "begin": time, "end": time + 0.5, "node": 0, "status": status,
            "body": body or {"error": "refused"}, "retry_after": False, **fields}


def make_drill_down(headers):
    sent, received = (
        compute_metrics(KEY, select_prefix(headers, field)) for field in ["source", "destination"])
    totals = {
        "sent_packets": sent["valid_packets"], "sent_links": sent["unique_links"],
        "received_packets": received["valid_packets"], "received_links": received["unique_links"]}
    return totals | {
        "fan_out": sent["unique_destinations"], "top_destinations": sent["top_destinations"],
        "fan_in": received["unique_sources"], "top_sources": received["top_sources"],
        "feeds": [totals | {"feed": 0}]}


def make_exploration_events():
    ranges = {0: (0, 1 << LEVEL)}
    headers = select_headers(ranges)
    sources, destinations, packets = links = compute_links(KEY, headers)
    export = {
        "valid_packets": 1 << LEVEL, "unique_links": len(packets), "record_count": len(packets),
        "record_digest": compute_digest(np.rec.fromarrays(links, RECORD).tobytes())}
    heat_map = {
        name: np.histogram2d(sources, destinations, 16, [[0, 1 << 32]] * 2, weights=weights)[0]
        .tolist() for name, weights in [("packets", packets), ("links", None)]}
    return {
        name: make_query(16, make_cut(ranges) | body, endpoint=endpoint, index="0", **parameters)
        for name, endpoint, body, parameters in [
            ("filtered", "query", compute_metrics(KEY, select_prefix(headers, "source")),
             {"sources": PREFIX}),
            ("drill_down", "drill-down", make_drill_down(headers), {"address": PREFIX}),
            ("heat_map", "heat-map", heat_map, {"source": "0.0.0.0/0", "destination": "0.0.0.0/0"}),
            ("export", "export", export, {})]}


def make_listing_events():
    points = [make_sealed_answer(index) | {"time": format_time(time)}
              for index, time in [(1, 2), (8, 12)]]
    entry = {"feed": 0, "index_begin": 0, "index_end": 9,
             "windows": make_cut({0: (8 << LEVEL, 9 << LEVEL)})["windows"]}
    return {"history": make_query(16, {"points": points}, endpoint="history"),
            "window_list": make_query(16, {"feeds": [entry]}, endpoint="windows", limit=1)}


def make_time_events():
    valid_count = int(np.count_nonzero(HEADERS[0]["status"][:300_000] == 0))
    total_count = sum(np.count_nonzero(headers["status"] == 0) for headers in HEADERS)
    times = {"from": format_time(0), "to": format_time(5)}
    first_ranges = {feed: (0, np.count_nonzero(headers["status"] == 0))
                    for feed, headers in enumerate(HEADERS)} | {0: (0, valid_count)}
    first = make_answer(first_ranges) | times
    for window, headers in zip(first["windows"], [HEADERS[0][:300_000], *HEADERS[1:]]):
        window["sequence_end"] = len(headers)
        del window["index"]
    first = add_skipped_packets(first)

    def make_step(metrics, location, **fields):
        peaks = {name: get_maximum(metrics, name) | location
                 for name in ["valid_packets", "unique_links", "max_fan_out"]}
        return {"peak_cuts": 1, "skipped_peak_cuts": 0, "peaks": peaks} | times | fields

    def make_report(answer):
        rankings = {name: [entry | {"max_error": 0} for entry in answer[name]]
                    for name in ["top_sources", "top_destinations"]}
        total = {"valid_packets": answer["valid_packets"]}
        return rankings | total | {
            "is_exact": dict.fromkeys(rankings, True), "steps": [dict(total)], "lost_periods": [],
            "unranked_packets": 0, "feeds": [
                {"feed": window["feed"], "valid_packets": window["valid_end"],
                 "skipped_by_reason": window["skipped_by_reason"]}
                for window in answer["windows"]]}

    later = {"from": format_time(10), "to": format_time(15)}
    last_step = make_step(first | {"valid_packets": total_count - first["valid_packets"]}, later)
    windows = {index: make_sealed_answer(index) for index in range(4)}
    highest = max((2, 3), key=lambda index: windows[index]["unique_links"])
    window_step = make_step(
        windows[highest], {"feed": 0, "index": highest}, skipped_windows=1, peak_cuts=2)
    del window_step["peaks"]["max_fan_out"]
    followed = [windows[index] | {"cursor": f"17,0:{index + 1}"} for index in (1, 2)]
    return {
        "range": make_request(16, "range", body=first, endpoint="query", parameters=dict(times)),
        "repeated_range": make_request(
            17, "range", body=copy.deepcopy(first), endpoint="query",
            parameters=times | {"top": 10}),
        "interval_peaks": make_request(20, "interval_peaks", body={"points": [
            {"step": make_step(first, times)}, {"step": last_step | later}]}),
        "report": make_request(19, "report", body=make_report(first), parameters={}),
        "final_report": make_request(21, "final_report", parameters={}, body=make_report(
            make_answer(first_ranges | {0: (0, np.count_nonzero(HEADERS[0]["status"] == 0))}))),
        "window_peaks": make_request(20, "window_peaks", parameters={"level": LEVEL}, body={
            "points": [windows[1] | {"step": {"to": times["from"]}},
                       windows[3] | {"step": window_step}]}),
        "follow": make_request(
            20, "follow", body={"cursor": "17,0:3", "answers": followed},
            parameters={"level": LEVEL, "metrics": "default", "cursor": "17,0:1"})}


def make_added_feed_events():
    events = {
        "all_now": make_query(5, make_answer(
            dict.fromkeys(range(4), (1 << LEVEL, 2 << LEVEL)) | {4: (0, 1 << LEVEL)}), at="now"),
        "all_latest": make_query(5, make_sealed_answer(0, range(5)), index="latest"),
        "all_not_sealed": make_query(5, {"error": "not_sealed"}, 404, index="1"),
        "all_with_retired": make_query(8, make_sealed_answer(0, range(5)), index="0"),
        "all_without_retired": make_query(8, make_sealed_answer(1, range(4)), index="latest")}
    for event in events.values():
        del event["parameters"]["feeds"]
    return events | {
        "add_feed": make_request(0, "add_feed", feed=4),
        "added_feed_append": make_batch(1, 4, 0, 140_000, 0),
        "retire_feed": make_request(6, "retire_feed", feed=4),
        "retired_feed_batch": make_batch(7, 4, 140_000, 1, 0, 404, error="not_found")}


def make_name_events():
    return {
        "first_name": make_request(1, "name_feed", feed=0, name="ams"),
        "moved_name": make_request(3, "name_feed", feed=1, name="ams"),
        "use_name": make_request(5, "use_name", body={"feeds": [{"feed": 1}]}, name="ams")}


def list_label_pairs(headers, table_index):
    """Returns the labels of each distinct link's addresses, and its packets."""
    table = {(prefix.prefixlen, int(prefix[0])): label
             for prefix, label in make_label_table(TRAFFIC, table_index).items()}
    lengths = sorted({length for length, _ in table}, reverse=True)

    def find_label(address):
        keys = ((length, address >> 32 - length << 32 - length) for length in lengths)
        return next((table[key] for key in keys if key in table), "unmatched")

    links = collections.Counter(zip(headers["source"].tolist(), headers["destination"].tolist()))
    return [(*map(find_label, link), packet_count) for link, packet_count in links.items()]


def make_label_events():
    ranges = {0: (0, 1 << LEVEL)}
    links = list_label_pairs(select_headers(ranges), 1)

    def rank_labels(axis, weights):
        totals = collections.Counter()
        for link, weight in zip(links, weights):
            totals[link[axis]] += weight
        return [{"label": label, "value": value} for label, value in sorted(
            totals.items(), key=lambda item: (-item[1], item[0]))[:3]]

    cut = make_cut(ranges) | {"label_version": "1-b"}
    answer = cut | {"valid_packets": 1 << LEVEL, "unique_links": len(links)}
    for axis, name in enumerate(["source", "destination"]):
        answer[f"top_{name}s"] = rank_labels(axis, [link[2] for link in links])
        answer[f"top_{name}_links"] = rank_labels(axis, [1] * len(links))
    matrix = cut | {name: [entry["label"] for entry in answer[f"top_{name}"]]
                    for name in ["sources", "destinations"]}
    pairs = collections.defaultdict(list)
    for source, destination, packet_count in links:
        pairs[source if source in matrix["sources"] else None,
              destination if destination in matrix["destinations"] else None].append(packet_count)
    matrix["pairs"] = [
        {"source": source, "destination": destination, "packets": sum(counts), "bytes": None,
         "links": len(counts)} for (source, destination), counts in pairs.items()]
    return {
        "first_labels": make_request(1, "set_labels", body={"label_version": "0-a"}, table_index=0),
        "later_labels": make_request(3, "set_labels", body={"label_version": "1-b"}, table_index=1),
        **{f"label_{endpoint}": make_query(
            16, body, endpoint=endpoint, index="0", group="members", top=3, weight="packets"
        ) | {"type": "label_query"} for endpoint, body in [("query", answer), ("matrix", matrix)]}}


def make_backup_events(audit_page):
    """The backup begins before the second batch of feed 0, and lacks it."""
    lengths = [300_000, *map(len, HEADERS[1:])]
    return {
        "backup": {"type": "backup", "begin": 8, "end": 9, "exit_code": 0, "manifest": "first"},
        "restore": {"type": "restore", "manifest": "first"},
        "restored_status": {"type": "restored_status", "feeds": [
            {"feed": feed, "next_sequence": length,
             "valid_packets": np.count_nonzero(HEADERS[feed]["status"][:length] == 0)}
            for feed, length in enumerate(lengths)]},
        "restored_batch": make_batch(49, 0, lengths[0], 100_000, CONFLICT_STREAM) | {
            "type": "restored_batch"},
        "restored_query": make_query(50, make_sealed_answer(1), index="1") | {
            "type": "restored_query"},
        "restored_audit": audit_page | {"type": "restored_audit"}}


def make_credential_events():
    pseudonym = str(ipaddress.IPv4Address(int(anonymize_addresses(KEY, np.uint32([1]))[0])))
    mapping = {"address": "0.0.0.1", "pseudonym": pseudonym}
    record = {"credential": "ana", "operation": "reveal", "node": 0, "pseudonyms": [pseudonym]}
    return {
        "add_credential": make_request(1, "add_credential", credential="ana"),
        "reveal": make_request(2, "use_credential", body={"mappings": [mapping]}, credential="ana",
                               operation="reveal", address=pseudonym),
        "forbidden": make_request(
            3, "use_credential", 403, credential="ana", operation="forbidden"),
        "remove_credential": make_request(4, "remove_credential", credential="ana"),
        "revoked": make_request(5, "use_credential", 401, credential="ana", operation="forbidden"),
        "restart": {"type": "restart", "end": 40},
        "audit": make_request(41, "audit", body={"records": [record]}),
        "leak_search": {"type": "leak_search", "leaks": []}}


def make_named_events():
    valid_count = np.count_nonzero(HEADERS[0]["status"] == 0)
    return {
        "run": {"type": "run", "unix_origin": 0, "clock_error": 1, "has_retention": False},
        "append": make_batch(1, 0, 0, 300_000, 0),
        "refused": make_batch(1, 1, 0, 100_000, 1, 503, error="unavailable"),
        "retry": make_batch(2, 1, 0, 100_000, 1, duplicate=True),
        "other_content": make_batch(3, 1, 100_000, 200_000, CONFLICT_STREAM),
        "conflict": make_batch(
            4, 1, 100_000, 200_000, 1, 409, error="conflict", next_sequence=300_000),
        "killed_file": make_collector(1, 2, 0, 300_000),
        "resumed_file": make_collector(2, 2, 0, 300_000, 1000, resumed_count=1000),
        "killed_stdin": make_collector(1, 3, 500, 80_000),
        "next_stdin": make_collector(2, 3, 900_000, 230_000, 70_000),
        "early_now": make_query(5, make_sealed_answer(1), at="now"),
        "not_sealed": make_query(6, {"error": "not_sealed"}, 404, index="2"),
        "second_append": make_batch(10, 0, 300_000, 900_000, 0),
        "duplicate": make_batch(11, 0, 0, 300_000, 0, duplicate=True, next_sequence=1_200_000),
        "lagging_now": make_query(11, make_sealed_answer(7), at="now"),
        "latest": make_query(12, make_sealed_answer(8), index="latest"),
        "lagging_open": make_query(
            11, make_answer({0: (8 << LEVEL, 1_100_000)}, "open"), index="open"),
        "open": make_query(12, make_answer({0: (9 << LEVEL, valid_count)}, "open"), index="open"),
        "merged": make_query(13, make_sealed_answer(0, range(4)), index="0", feeds="0,1,2,3"),
        "repeated": make_query(14, make_sealed_answer(0, range(4)), index="0", feeds="0,1,2,3"),
        "past": make_query(15, make_sealed_answer(1), at=format_time(8)),
        "unavailable": make_query(16, {"error": "unavailable"}, 503, at="now"),
        "status": {"type": "status", "begin": 17, "end": 18, "feeds": [{
            "feed": 0, "next_sequence": 1_200_000, "seen_packets": 1_200_000,
            "valid_packets": valid_count, "skipped_packets": 1_200_000 - valid_count,
            "skipped_by_reason": count_skipped_packets(0), **make_quality(0)}]},
        "failed_fsync": {"type": "fault", "begin": 30, "end": 35, "name": "failed_fsync",
                         "node": 1, "transient": False},
        "failed_start": {"type": "crash", "begin": 31, "end": 32, "host": "node-1",
                         "exit_code": 1, "log": "cannot fsync: Input/output error\n"},
        **make_exploration_events(),
        **make_listing_events(),
        **make_time_events(),
        **make_added_feed_events(),
        **make_name_events(),
        **make_label_events(),
        **make_credential_events(),
        **make_backup_events(make_credential_events()["audit"]),
        "seal_probe": {"type": "seal_probe", "begin": 10, "end": 15, "names": []},
        "final": {"type": "final", "next_sequences": [len(headers) for headers in HEADERS]},
    }


def encode_events(named_events):
    return [
        event | {"line": line, "body": json.dumps(event.get("body"), default=int)}
        for line, event in enumerate(named_events.values(), 1)]
