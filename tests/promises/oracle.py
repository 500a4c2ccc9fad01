"""Expected answers, computed from what the clients sent."""

import functools
import ipaddress

import numpy as np
from harness.reference import anonymize_addresses
from promises.captures import PACKET_BYTES
from promises.exports import RECORD, compute_digest
from promises.labels import find_labels, make_label_table
from promises.query import FILTERS

HEAT_MAP_BITS = 4


@functools.cache
def format_address(address):
    return str(ipaddress.IPv4Address(int(address)))


def rank_indexes(values, top):
    indexes = np.flatnonzero(values)
    return indexes[np.argsort(-values[indexes], kind="stable")[:top]].tolist()


def sort_label_pairs(pairs):
    """The manual gives no order."""
    return sorted(pairs, key=lambda pair: (pair["source"] or "", pair["destination"] or ""))


class Axis:
    """The rows or the columns of the matrix, in address order. `pseudonyms` has one per link."""

    def __init__(self, pseudonyms, prefix_length=32):
        self.pseudonyms = pseudonyms
        self.suffix = f"/{prefix_length}" if prefix_length < 32 else ""
        self.addresses, self.index_of_link = np.unique(pseudonyms, return_inverse=True)
        self.group_addresses = functools.cache(self.group_addresses)

    def group_addresses(self, prefix_length):
        return Axis(self.pseudonyms >> 32 - prefix_length << 32 - prefix_length, prefix_length)

    def match_links(self, prefixes):
        """Returns a mask of the links whose address is in any of the comma-separated prefixes."""
        return np.any([
            self.pseudonyms & int(prefix.netmask) == int(prefix.network_address)
            for prefix in map(ipaddress.IPv4Network, prefixes.split(","))], axis=0)

    def sum_links(self, links, weights=None):
        return np.bincount(self.index_of_link[links], weights, len(self.addresses))

    def rank_totals(self, totals, top):
        top = min(top, len(totals))
        threshold = max(1, np.partition(totals, -top)[-top])
        candidates = np.flatnonzero(totals >= threshold)
        order = candidates[np.argsort(-totals[candidates], kind="stable")[:top]]
        return [
            {"address": format_address(self.addresses[index]) + self.suffix,
             "value": int(totals[index])}
            for index in order]


class Oracle:
    """A cut is a tuple of (feed, sequence_begin, sequence_end)."""

    def __init__(self, traffic, key, contents):
        self.traffic = traffic
        self.contents = contents
        self.link_count = len(traffic.sources)
        self.lengths = traffic.lengths
        self.services, self.service_of_entry = np.unique(
            traffic.ports[0] << 16 | traffic.ports[1], return_inverse=True)
        self.axes = {
            name: Axis(anonymize_addresses(key, getattr(traffic, name)).astype(np.int64))
            for name in ["sources", "destinations"]}
        self.count_range = functools.lru_cache(256)(self.count_range)
        self.label_links = functools.lru_cache(16)(self.label_links)
        self.compute_answer = functools.lru_cache(4096)(self.compute_answer)

    def count_range(self, feed, begin, end):
        content = self.contents[feed]
        return content.count_links_before(end) - content.count_links_before(begin)

    def count_links(self, cut, parameters):
        """As count_entries, with all packets of a link in its first entry."""
        counts = self.count_entries(cut, parameters)
        return np.bincount(self.traffic.first_entry_of_link, counts, len(counts)).astype(np.int64)

    def count_entries(self, cut, parameters):
        """Returns the packets of each entry of the table of links that passes the filters."""
        counts = np.zeros(self.link_count, np.int64)
        for window in cut:
            counts += self.count_range(*window)
        for name in parameters.keys() & FILTERS:
            matches = self.axes[name.removeprefix("exclude_")].match_links(parameters[name])
            counts *= ~matches if name.startswith("exclude_") else matches
        return counts

    def compute_metrics(self, cut, parameters):
        counts = self.count_links(cut, parameters)
        top, group = parameters.get("top", 10), parameters.get("group", 32)
        links = np.flatnonzero(counts > 0)
        metrics = {
            "valid_packets": int(counts.sum()),
            "unique_links": len(links),
            "max_link_packets": int(counts.max()),
        }
        weights = counts[links]
        if parameters.get("weight") == "bytes":
            weights = weights * self.lengths[links]
            metrics["valid_bytes"] = int(weights.sum())
        degree_names = ["fan_out", "fan_in"]
        if group < 32:
            degree_names = ["source_links", "destination_links"]
        for name, degree_name in zip(self.axes, degree_names):
            axis = self.axes[name].group_addresses(group)
            degrees = axis.sum_links(links)
            metrics[f"unique_{name}"] = np.count_nonzero(degrees)
            metrics[f"top_{name}"] = axis.rank_totals(axis.sum_links(links, weights), top)
            metrics[f"top_{degree_name}"] = axis.rank_totals(degrees, top)
        return metrics

    def rank_services(self, counts, top):
        """Ranks by bytes."""
        packet_counts, byte_counts = (
            np.bincount(self.service_of_entry, weights)
            for weights in [counts, counts * self.lengths])
        return [{"protocol": 17, "source_port": int(self.services[index]) >> 16,
                 "destination_port": int(self.services[index]) & 0xFFFF,
                 "packets": int(packet_counts[index]), "bytes": int(byte_counts[index])}
                for index in rank_indexes(byte_counts, top)]

    def compute_drill_down(self, cut, parameters):
        answer = {"feeds": [{"feed": feed} for feed, _, _ in cut]}
        for direction, name, peer_name, degree_name in [
                ("sent", "sources", "destinations", "fan_out"),
                ("received", "destinations", "sources", "fan_in")]:
            filtered = parameters | {name: parameters["address"]}
            for entry, windows in [(answer, cut), *zip(answer["feeds"], zip(cut))]:
                counts = self.count_links(windows, filtered)
                entry[f"{direction}_packets"] = int(counts.sum())
                entry[f"{direction}_links"] = np.count_nonzero(counts)
            metrics = self.compute_metrics(cut, filtered)
            answer[degree_name] = metrics[f"unique_{peer_name}"]
            answer[f"top_{peer_name}"] = metrics[f"top_{peer_name}"]
            if "valid_bytes" in metrics:
                answer[f"{direction}_bytes"] = metrics["valid_bytes"]
                answer.setdefault("top_services", {})[direction] = self.rank_services(
                    self.count_entries(cut, filtered), parameters.get("top", 10))
        return answer

    def compute_heat_map(self, cut, parameters):
        prefixes = {name: parameters[name.removesuffix("s")] for name in self.axes}
        counts = self.count_links(cut, prefixes)
        size = 1 << HEAT_MAP_BITS
        rows, columns = (
            (self.axes[name].pseudonyms
             >> 32 - HEAT_MAP_BITS - ipaddress.IPv4Network(prefix).prefixlen) % size
            for name, prefix in prefixes.items())
        return {
            name: np.bincount(rows * size + columns, weights, size**2).reshape(size, size).tolist()
            for name, weights in [("packets", counts), ("links", counts > 0)]}

    def compute_export(self, cut, parameters):
        counts = self.count_links(cut, parameters)
        sources, destinations, packets = (
            values[counts > 0].astype(np.uint64)
            for values in [*(axis.pseudonyms for axis in self.axes.values()), counts])
        records = np.rec.fromarrays([sources, destinations, packets], RECORD)
        records = records[np.argsort(sources << 32 | destinations)]
        return {"valid_packets": int(counts.sum()), "unique_links": len(records),
                "record_count": len(records), "record_digest": compute_digest(records.tobytes())}

    def label_links(self, table_index):
        """Returns the labels, and the index of each link's pair of labels in their square."""
        table = make_label_table(self.traffic, table_index)
        (labels, rows), (_, columns) = (
            find_labels(getattr(self.traffic, name), table) for name in self.axes)
        return labels, rows.astype(np.int32) * len(labels) + columns

    def sum_label_pairs(self, cut, parameters):
        """Returns the labels, and a matrix of each total with sources as rows."""
        counts = self.count_links(cut, parameters)
        captured_counts = self.count_links(
            [window for window in cut if self.contents[window[0]].capture_ranges], parameters)
        byte_counts = (counts - captured_counts) * self.lengths + captured_counts * PACKET_BYTES
        labels, pairs = self.label_links(parameters["table_index"])
        return labels, {
            name: np.bincount(pairs, weights, len(labels)**2).astype(np.int64).reshape(
                len(labels), -1)
            for name, weights in [
                ("packets", counts), ("bytes", byte_counts), ("links", counts > 0)]}

    def compute_label_metrics(self, cut, parameters):
        labels, totals = self.sum_label_pairs(cut, parameters)
        weight, top = parameters.get("weight", "packets"), parameters.get("top", 10)
        metrics = {f"valid_{name}": int(totals[name].sum()) for name in ["packets", weight]}
        for summed_axis, name in [(1, "source"), (0, "destination")]:
            for ranking, total in [(f"top_{name}s", weight), (f"top_{name}_links", "links")]:
                values = totals[total].sum(summed_axis)
                metrics[ranking] = [{"label": labels[index], "value": int(values[index])}
                                    for index in rank_indexes(values, top)]
        return metrics | {"unique_links": int(totals["links"].sum())}

    def compute_label_matrix(self, cut, parameters):
        labels, totals = self.sum_label_pairs(cut, parameters)
        sources, destinations = (
            [labels[index] for index in rank_indexes(
                totals[parameters["weight"]].sum(summed_axis), parameters["top"])]
            for summed_axis in (1, 0))
        has_lengths = all(
            feed in self.traffic.hdrx_feeds or np.sum(self.count_range(feed, begin, end))
            == self.contents[feed].count_captured_packets(begin, end) for feed, begin, end in cut)
        pairs = {}
        for row, column in np.argwhere(totals["packets"]):
            key = (labels[row] if labels[row] in sources else None,
                   labels[column] if labels[column] in destinations else None)
            pair = pairs.setdefault(key, dict.fromkeys(totals, 0))
            for name, matrix in totals.items():
                pair[name] += int(matrix[row, column])
        return {"sources": sources, "destinations": destinations, "pairs": sort_label_pairs(
            {"source": source, "destination": destination} | pair | (
                {} if has_lengths else {"bytes": None})
            for (source, destination), pair in pairs.items())}

    def compute_answer(self, endpoint, cut, parameter_items):
        """Returns the fields that the answer must have besides its cut."""
        parameters = dict(parameter_items)
        compute = {
            "query": self.compute_label_metrics if "table_index" in parameters
            else self.compute_metrics,
            "drill-down": self.compute_drill_down, "heat-map": self.compute_heat_map,
            "export": self.compute_export, "matrix": self.compute_label_matrix}[endpoint]
        return compute(cut, parameters)
