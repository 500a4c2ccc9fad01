"""One stream of samples gives the same counts however it is divided into captures and commands."""

import dataclasses
import gzip
import json
import os
import random
import signal
import struct

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from system.collector_files.test_rotated_files import write_idle_file
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_ipfix_message, read_counts, write_capture)

SEED_COUNT = int(os.environ.get("TRAFMAT_SAMPLE_SEED_COUNT", "3"))
CAPTURE_COUNT = 14


@dataclasses.dataclass
class Datagram:
    content: bytes
    sample_count: int = 0
    lost_count: int = 0  # The missing and dropped samples that this datagram shows.
    sender: tuple = (1, 1)


class SflowExporter:
    def __init__(self, generator, identifier):
        self.generator = generator
        self.identifier = identifier
        self.sequence = generator.randrange(1, 1 << 30)
        self.sample_sequences = {source: generator.randrange(1 << 30) for source in (3, 4)}
        self.drop_count = 0

    def make_datagram(self, has_samples):
        self.sequence += 1
        samples = []
        for source in self.sample_sequences if has_samples else ():
            self.sample_sequences[source] += 1
            samples.append(struct.pack(
                ">16I", 1, 76, self.sample_sequences[source], source, RATE, 0,
                self.drop_count * (source == 3), source, 2, 1, 1, 36, 11, 20, 0, 20
            ) + make_ip_packet(self.generator.randrange(1, 1 << 32)))
        header = struct.pack(">7I", 5, 1, self.identifier, 0, self.sequence, 1, len(samples))
        return Datagram(header + b"".join(samples), len(samples))

    def lose_samples(self):
        if self.generator.random() < 0.3:
            self.drop_count += 5
            return 5
        return self.make_datagram(True).sample_count


class IpfixExporter:
    """It sends each template once. A message without samples has its rate or a new template."""

    def __init__(self, generator, identifier):
        self.generator = generator
        self.identifier = identifier
        self.sequence = generator.randrange(1, 1 << 30)
        self.templates = [(2, struct.pack(">4H", 256, 1, 313, 20)),
                          (3, struct.pack(">5H", 257, 1, 1, 34, 4))]
        self.export_time = 0
        self.name_size = 0  # Of the interfaceName that precedes the packet.

    def make_datagram(self, has_samples):
        sets, self.templates = self.templates, []
        has_options = bool(sets) or not has_samples
        if not has_samples and self.generator.random() < 0.7:
            has_options = False
            self.name_size = self.generator.randrange(1, 100)
            sets.append((2, struct.pack(">6H", 256, 2, 82, self.name_size, 313, 20)))
        sets += [(257, struct.pack(">I", RATE))] * has_options
        sample_count = self.generator.randint(1, 3) * has_samples
        sets += [(256, bytes(self.name_size) + make_ip_packet(self.generator.getrandbits(32)))
                 for _ in range(sample_count)]
        message = make_ipfix_message(self.sequence, *sets)
        self.sequence += has_options + sample_count
        self.export_time += 1
        return Datagram(message[:4] + struct.pack(">I", self.export_time) + message[8:12]
                        + struct.pack(">I", self.identifier) + message[16:], sample_count)

    def lose_samples(self):
        return self.make_datagram(True).sample_count


def make_captures(generator, exporter_type, loss_probability):
    exporters = [exporter_type(generator, identifier) for identifier in (1, 2)]
    captures = [[exporter.make_datagram(True) for exporter in exporters]]
    for _ in range(CAPTURE_COUNT - 1):
        sample_probability = generator.choice([0, 0.7, 0.7, 1])
        active_exporters = generator.sample(exporters, generator.choice([1, 2, 2]))
        datagrams = []
        for _ in range(generator.choice([1, 3, 10, 40, 200])):
            exporter = generator.choice(active_exporters)
            has_samples = generator.random() < sample_probability
            probability = loss_probability * (5 if len(datagrams) < 2 else 1)
            is_lossy = has_samples and generator.random() < probability
            lost_count = exporter.lose_samples() if is_lossy else 0
            datagrams.append(exporter.make_datagram(has_samples))
            datagrams[-1].lost_count = lost_count
        captures.append(datagrams)
    return captures


def add_relay(generator, captures):
    """A second relay delivers each datagram with samples, before or after the first one."""
    for datagrams in captures:
        relayed = []
        for datagram in datagrams:
            senders = generator.sample([(1, 1), (2, 1)], 2)
            relayed.append(dataclasses.replace(datagram, sender=senders[0]))
            if datagram.sample_count:
                relayed.append(Datagram(datagram.content, sender=senders[1]))
        datagrams[:] = relayed


def add_duplicates(generator, captures):
    """A capture may begin with a copy of the previous one's last datagram with samples."""
    for previous, datagrams in zip(captures, captures[1:]):
        if previous[-1].sample_count and generator.random() < 0.7:
            datagrams.insert(0, Datagram(previous[-1].content))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("add_copies", [add_relay, add_duplicates])
@pytest.mark.parametrize("loss_probability", [0, 0.08])
@pytest.mark.parametrize("input_format", ["sflow", "ipfix"])
def test_counts_and_losses_match_the_model(
        start_cluster, tmp_path, input_format, loss_probability, add_copies, seed):
    generator = random.Random(f"{input_format} {loss_probability} {add_copies.__name__} {seed}")
    captures = make_captures(generator, SflowExporter if input_format == "sflow" else IpfixExporter,
                             loss_probability)
    add_copies(generator, captures)
    cluster = start_cluster(node_count=1, feed_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    written_counts = {}  # The datagrams of each capture that were offered.
    paths = {}
    log = []
    # Without the option, the second sFlow agent is one unknown loss.
    has_option = input_format == "sflow" and seed % 3 == 2
    options = [f"--input-format={input_format}", *["--sflow-exclude-ports=none"] * has_option]
    agent_loss_count = int(input_format == "sflow" and not has_option)

    def write_file(index, count):
        datagrams = captures[index][:count]
        content = write_capture(
            tmp_path / "staging.pcap", [datagram.content for datagram in datagrams], index,
            [datagram.sender for datagram in datagrams]).read_bytes()
        is_compressed = count == len(captures[index]) and index not in paths and (
            generator.random() < 0.2)
        paths[index] = directory / f"{index}.pcap{'.gz' * is_compressed}"
        write_idle_file(paths[index], gzip.compress(content) if is_compressed else content)
        written_counts[index] = count
        log.append(f"write {paths[index].name} with {count} datagrams")

    def sum_offered(name):
        return sum(getattr(datagram, name) for index, count in written_counts.items()
                   for datagram in captures[index][:count])

    def add_report(output):
        report = json.loads(output)
        for name in totals:
            totals[name] += report.get(name, 0)

    def check_command(*inputs):
        log.append(f"collect {[path.name for path in inputs]}")
        result = run_collect(cluster, *options, *inputs, check=False)
        assert result.returncode == 0, "\n".join([*log, result.stderr])
        add_report(result.stdout)
        assert totals == {"valid_packets": sum_offered("sample_count"),
                          "lost_packets": sum_offered("lost_count"),
                          "unknown_losses": agent_loss_count}, "\n".join(log)

    def interrupt_follower(signal_number):
        """It leaves the gaps among the last datagrams to the next command."""
        log.append(f"follow until {signal_number.name}")
        with open_collector(cluster, *options, "--format=json", "--follow", directory) as collector:
            valid_count, _, lost_count, unknown_loss_count = read_counts(
                cluster, sum_offered("sample_count"))
            collector.send_signal(signal_number)
            output, _ = collector.communicate(timeout=TIMEOUT_SECONDS)
        if signal_number == signal.SIGTERM:  # It may state a loss after its last sample.
            add_report(output)
        else:
            totals.update(valid_packets=valid_count, lost_packets=lost_count,
                          unknown_losses=unknown_loss_count)

    totals = dict.fromkeys(["valid_packets", "lost_packets", "unknown_losses"], 0)
    while len(written_counts) < CAPTURE_COUNT:
        new_indexes = []
        last_index = len(written_counts) - 1
        if last_index in paths and written_counts[last_index] < len(captures[last_index]):
            write_file(last_index, len(captures[last_index]))
            new_indexes.append(last_index)
        end_index = min(last_index + 1 + generator.randint(1, 3), CAPTURE_COUNT)
        for index in range(last_index + 1, end_index):
            count = len(captures[index])
            is_partial = 0 < index == end_index - 1 and generator.random() < 0.3
            write_file(index, generator.randint(1, count) if is_partial else count)
            new_indexes.append(index)
        # The count of valid packets shows that a follower has sent the last datagram.
        is_followed = (
            end_index < CAPTURE_COUNT and paths[end_index - 1].suffix != ".gz"
            and captures[end_index - 1][written_counts[end_index - 1] - 1].sample_count
            and generator.random() < 0.6)
        if is_followed:
            interrupt_follower(generator.choice([signal.SIGTERM, signal.SIGKILL]))
        else:
            check_command(*generator.choice([[directory], [paths[index] for index in new_indexes]]))
        for index in list(paths):
            if written_counts[index] == len(captures[index]) and generator.random() < 0.3:
                paths.pop(index).unlink()
                log.append(f"delete {index}")
        if paths and not is_followed and generator.random() < 0.5:
            subset = generator.sample(sorted(paths), generator.randint(1, len(paths)))
            check_command(*(paths[index] for index in sorted(subset)))

    assert read_counts(cluster, totals["valid_packets"]) == [
        totals["valid_packets"], RATE, totals["lost_packets"], agent_loss_count]
