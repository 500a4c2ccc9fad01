// One stream of datagrams gives the same headers and losses however it is divided into inputs.

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <random>

#include "capture/sampling/sample_record_decoder.h"
#include "capture/sampling/snapshot_parts.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr CaptureTime kStartTime = 1'700'000'000 * kMicrosecondsPerSecond;
constexpr std::uint32_t kRate = 100;
constexpr DecodedInputTraits kFile{};
constexpr DecodedInputTraits kPipe{.is_stream = true};
constexpr DecodedInputTraits kSocket{.is_socket = true, .is_stream = true};

struct Record {
  std::string packet;  // Raw IP.
  CaptureTime time = 0;
};
using Records = std::span<const Record>;

// Stands for the collectors of a feed, and for its log.
class Feed {
 public:
  explicit Feed(InputFormat format, DecodeOptions options = {}) : format_(format) {
    restart_process(std::move(options));
  }

  void restart_process(DecodeOptions options = {}) {
    options_ = std::move(options);
    decoder = make_sample_decoder(format_, options_, snapshot).value();
  }

  // Skips the first `skipped_count` records, and commits each `batch_size` of the others.
  Status read_records(Records records, const DecodedInputTraits& traits = kFile,
                      std::size_t skipped_count = 0, std::size_t batch_size = 1000) {
    std::vector<CapturedPacket> packets;
    for (const Record& record : records) {
      packets.emplace_back(LinkLayer::kRawIp, as_byte_span(record.packet), 0, record.time);
    }
    decoder->begin_input(traits);
    decoder->skip_records(std::span(packets).first(skipped_count));
    for (std::span rest = std::span(packets).subspan(skipped_count); !rest.empty();) {
      HeaderBatch batch;
      TRAFMAT_ASSIGN(const std::size_t count,
                     decoder->decode_records(rest.first(std::min(rest.size(), batch_size)), batch));
      commit_batch(batch);
      rest = rest.subspan(count);
    }
    return {};
  }

  Status finish_input(bool is_continued) {
    HeaderBatch batch;
    TRAFMAT_TRY(decoder->finish_input(is_continued, batch));
    commit_batch(batch);
    return {};
  }

  // A command with one file.
  Status collect_file(Records records, std::size_t skipped_count = 0) {
    restart_process(options_);
    TRAFMAT_TRY(read_records(records, kFile, skipped_count));
    return finish_input(false);
  }

  void commit_batch(const HeaderBatch& batch) {
    for (std::size_t index = 0; index < batch.headers.size(); ++index) {
      samples.emplace_back(std::uint32_t{batch.headers[index].source}, batch.sampling_rates[index]);
    }
    std::ranges::copy(batch.details, std::back_inserter(details));
    loss += batch.loss;
    if (decoder->has_changed_state()) {
      snapshot = decoder->serialize_state();
      ++snapshot_count;
    }
  }

  std::unique_ptr<RecordDecoder> decoder;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> samples;  // Source addresses and rates.
  std::vector<PacketDetails> details;
  PacketLoss loss;
  std::string snapshot;
  std::size_t snapshot_count = 0;

 private:
  InputFormat format_;
  DecodeOptions options_;
};

std::string make_udp_packet(const std::string& payload, std::uint32_t sender = 1) {
  return make_ipv4_packet(sender, 2, 17, make_udp_datagram(6343, payload));
}

std::string make_ipfix_configuration(std::uint32_t rate, std::uint16_t name_bytes = 1) {
  return make_ipfix_set(2, encode_u16({256, 2, 82, name_bytes, 313, 20})) +
         make_ipfix_set(3, encode_u16({257, 1, 1, 34, 4})) +
         make_ipfix_set(257, encode_u32({rate}));
}

// Sends datagrams with distinct packets, and now and then drops samples, changes its rate or
// template, or restarts.
class Exporter {
 public:
  Exporter(InputFormat format, std::uint32_t id, std::mt19937& random)
      : format_(format), id_(id), random_(random), sequence_(random() % 1'000'000) {}

  // Sets `is_required` if later datagrams need this one.
  std::string make_datagram(bool holds_records, bool& is_required) {
    if (++datagram_count_ > 100 && random_() % 200 == 0) {
      sequence_ = 0;
      uptime_ms_ = 1000 * ++restart_count_;
      sources_ = {};
      has_configuration_ = false;
      datagram_count_ = 1;
    }
    is_required = datagram_count_ == 1;
    return format_ == InputFormat::kSflow ? make_sflow() : make_ipfix(holds_records, is_required);
  }

  [[nodiscard]] bool has_just_started() const { return datagram_count_ == 1; }

 private:
  std::uint32_t make_source_address() { return 10U << 24 | id_ << 16 | ++packet_count_; }

  // Ports 1 to 3 sample at ingress, and port 4 at egress.
  std::string make_sflow() {
    std::vector<std::string> samples;
    for (std::uint32_t count = random_() % 5; count > 0; --count) {
      const std::uint32_t port = 1 + random_() % 4;
      FlowSampleFields& fields = sources_[port - 1];
      fields = {fields.sequence + 1, port, fields.drop_count + (random_() % 50 == 0 ? 3 : 0),
                port == 4 ? 1 + packet_count_ % 3 : port, 4};
      samples.push_back(make_sflow_flow_sample(
          kRate, {make_sflow_header_record(make_ipv4_frame(make_source_address(), 9))}, fields));
    }
    return make_sflow_datagram(id_, ++sequence_, samples, ++uptime_ms_);
  }

  std::string make_ipfix(bool holds_records, bool& is_required) {
    std::string sets;
    const std::uint32_t first_sequence = sequence_;
    if (!std::exchange(has_configuration_, true) || datagram_count_ == 20 || random_() % 40 == 0) {
      name_bytes_ = static_cast<std::uint16_t>(1 + random_() % 9);
      // The rate 0 is none, so the first records wait for theirs.
      const bool has_rate = !holds_records || packet_count_ != 0;
      sets = make_ipfix_configuration(has_rate ? kRate << random_() % 2 : 0, name_bytes_);
      ++sequence_;
      is_required = true;
    }
    std::string records;
    for (std::uint32_t count = 1 + random_() % 6; count > 0; --count, ++sequence_) {
      records += std::string(name_bytes_, 'x') + make_ipv4_header(make_source_address(), 9);
    }
    return make_ipfix_message(first_sequence, sets + make_ipfix_set(256, records));
  }

  InputFormat format_;
  std::uint32_t id_;
  std::mt19937& random_;
  std::uint32_t sequence_;
  std::uint32_t uptime_ms_ = 5'000'000;
  std::uint32_t datagram_count_ = 0;  // Since the last restart.
  std::uint32_t restart_count_ = 0;
  std::uint32_t packet_count_ = 0;
  std::array<FlowSampleFields, 4> sources_;
  bool has_configuration_ = false;
  std::uint16_t name_bytes_ = 0;
};

// Datagrams are lost, and repeated by their sender or a second relay. With `has_delays`, they are
// also reordered or fragmented, and IPFIX records precede their rate.
std::vector<Record> make_stream(InputFormat format, bool has_delays, std::mt19937& random) {
  std::vector<Exporter> exporters;
  for (std::uint32_t id = 1 + random() % 6; id > 0; --id) {
    exporters.emplace_back(format, id, random);
  }
  std::vector<Record> records;
  // No record passes a restart: a new process forgets the templates if it sees that first.
  std::size_t restart_index = 0;
  for (std::uint16_t index = 0; index < 800; ++index) {
    const std::uint32_t exporter = random() % exporters.size();
    bool is_required = false;
    const std::string datagram = exporters[exporter].make_datagram(has_delays, is_required);
    const std::uint32_t event = is_required ? 99 : random() % 100;
    const std::string payload = make_udp_datagram(6343, datagram);
    restart_index = exporters[exporter].has_just_started() ? records.size() : restart_index;
    if (event < 4) {
      continue;
    }
    if (has_delays && event < 10 && payload.size() > 96) {
      for (const std::uint16_t offset : {0, 96}) {
        records.push_back({make_ipv4_packet(exporter + 1, 2, 17,
                                            payload.substr(offset, offset == 0 ? 96 : SIZE_MAX),
                                            offset == 0 ? 0x2000 : offset / 8)
                               .replace(4, 2, encode_u16({index}))});
      }
    } else {
      records.push_back({make_udp_packet(datagram, exporter + 1)});
    }
    if (event >= 10 && event < 16) {
      records.push_back({make_udp_packet(datagram, exporter + (event < 13 ? 1 : 101))});
    } else if (has_delays && event % 8 == 0 && records.size() > restart_index + 8) {
      std::swap(records.back(), records[records.size() - 1 - random() % 5]);
    }
  }
  // The whole stream takes less than a socket's timeout.
  for (std::size_t index = 0; index < records.size(); ++index) {
    records[index].time = kStartTime + 10 * index;
  }
  return records;
}

// Divides `records` into files, pipes and sockets. Processes end between them, and crash within
// files. With `ends_commands`, some processes end with their command instead of a stop request.
void collect_in_parts(Records records, bool ends_commands, std::mt19937& random, Feed& feed) {
  for (std::size_t begin = 0, size = 0; begin < records.size(); begin += size) {
    size =
        std::min<std::size_t>(1 + random() % (random() % 2 == 0 ? 4 : 200), records.size() - begin);
    const DecodedInputTraits traits = std::array{kFile, kFile, kPipe, kSocket}[random() % 4];
    // The input may begin with records that the feed has.
    const std::size_t overlap = traits.is_socket || random() % 4 != 0 ? 0 : random() % (begin + 1);
    const Records input = records.subspan(begin - overlap, overlap + size);
    std::size_t committed_count = overlap;
    while (!traits.is_socket && committed_count < input.size() && random() % 3 == 0) {
      const std::size_t end = committed_count + 1 + random() % (input.size() - committed_count);
      ASSERT_OK(feed.read_records(input.first(end), traits, std::exchange(committed_count, end),
                                  1 + random() % 20));
      feed.restart_process();
    }
    ASSERT_OK(feed.read_records(input, traits, committed_count, 1 + random() % 20));
    const bool is_command_end = ends_commands && random() % 2 == 0;
    ASSERT_OK(feed.finish_input(!is_command_end));
    if (is_command_end || random() % 2 == 0) {
      feed.restart_process();
    }
    if (random() % 4 == 0) {
      const std::size_t old_begin = random() % (begin + size);
      const Records old_input = records.subspan(old_begin, random() % (begin + size - old_begin));
      ASSERT_OK(feed.read_records(old_input, kFile, old_input.size()));
      ASSERT_OK(feed.finish_input(true));
    }
  }
  ASSERT_OK(feed.finish_input(false));
}

class SampleStreamTest : public testing::TestWithParam<InputFormat> {
 protected:
  static constexpr unsigned kSeedCount = 150;

  // Returns records [begin, end) of one exporter, each with one sample. The first of IPFIX also
  // has the templates and the rate. Record i has the time `first_second` + (i - begin) us.
  static std::vector<Record> make_records(std::uint32_t begin, std::uint32_t end,
                                          CaptureTime first_second, std::uint32_t sender = 1) {
    std::vector<Record> records;
    for (std::uint32_t index = begin; index < end; ++index) {
      const std::string packet = make_ipv4_header(index, 9);
      const std::string datagram =
          GetParam() == InputFormat::kSflow
              ? make_sflow_datagram(
                    sender, index,
                    {make_sflow_flow_sample(kRate, {make_sflow_header_record(packet, 11)},
                                            {.sequence = index})})
              : make_ipfix_message(index == 0 ? 0 : index + 1,
                                   (index == 0 ? make_ipfix_configuration(kRate) : "") +
                                       make_ipfix_set(256, "x" + packet));
      records.push_back({make_udp_packet(datagram, sender),
                         kStartTime + first_second * kMicrosecondsPerSecond + index - begin});
    }
    return records;
  }

  // Collects the first record of each of `count` exporters in one command.
  void collect_exporters(std::uint32_t first_sender, std::uint32_t count, CaptureTime second) {
    std::vector<Record> records;
    for (std::uint32_t sender = first_sender; sender < first_sender + count; ++sender) {
      records.push_back(make_records(0, 1, second, sender).front());
      // Equal IPFIX messages would be those of one exporter.
      records.back().packet.replace(records.back().packet.size() - 4, 4, encode_u32({sender}));
    }
    ASSERT_OK(feed_.collect_file(records));
  }

  // No link connects the exporters.
  const DecodeOptions options_{.sflow_excluded_ports = std::set<SflowPort>{}};
  Feed feed_{GetParam(), options_};
};

INSTANTIATE_TEST_SUITE_P(Formats, SampleStreamTest,
                         testing::Values(InputFormat::kSflow, InputFormat::kIpfix),
                         [](const auto& info) { return info.index == 0 ? "Sflow" : "Ipfix"; });

TEST_P(SampleStreamTest, InputsStopsAndCrashesChangeNoSampleAndNoLoss) {
  for (unsigned seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::vector<Record> records = make_stream(GetParam(), true, random);
    Feed expected(GetParam());
    ASSERT_OK(expected.collect_file(records));
    ASSERT_FALSE(expected.loss.is_empty());
    Feed feed(GetParam());
    collect_in_parts(records, false, random, feed);
    EXPECT_EQ(feed.samples, expected.samples);
    EXPECT_EQ(feed.loss, expected.loss);
  }
}

// The end of a command must state the open gaps, including those of sFlow whose size only a later
// sample shows.
TEST_P(SampleStreamTest, CommandsChangeNoSampleAndOmitNoLoss) {
  for (unsigned seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool has_delays = GetParam() == InputFormat::kSflow && seed % 2 == 0;
    const std::vector<Record> records = make_stream(GetParam(), has_delays, random);
    Feed expected(GetParam());
    ASSERT_OK(expected.collect_file(records));
    Feed feed(GetParam());
    collect_in_parts(records, true, random, feed);
    EXPECT_EQ(feed.samples, expected.samples);
    EXPECT_GE(feed.loss.unknown_loss_count, expected.loss.unknown_loss_count);
    if (has_delays) {
      EXPECT_GE(feed.loss.packet_count, expected.loss.packet_count);
    } else if (GetParam() == InputFormat::kSflow) {
      EXPECT_EQ(feed.loss.packet_count, expected.loss.packet_count);
    } else {
      EXPECT_EQ(feed.loss.unknown_loss_count, expected.loss.unknown_loss_count);
    }
  }
}

TEST_P(SampleStreamTest, ForwardJumpIsALossWhateverTheTimestamps) {
  ASSERT_OK(feed_.collect_file(make_records(0, 10, 100)));
  ASSERT_OK(feed_.collect_file(make_records(20, 30, 50)));
  EXPECT_EQ(feed_.samples.size(), 20U);
  EXPECT_EQ(feed_.loss, (PacketLoss{10 * kRate}));
}

TEST_P(SampleStreamTest, BackfillOpensNoGap) {
  ASSERT_OK(feed_.collect_file(make_records(0, 100, 0)));
  ASSERT_OK(feed_.collect_file(make_records(300, 400, 3)));
  // It has the stated gap, except for one datagram.
  ASSERT_OK(feed_.collect_file(make_records(100, 200, 1)));
  ASSERT_OK(feed_.collect_file(make_records(201, 300, 2)));
  ASSERT_OK(feed_.collect_file(make_records(400, 500, 4)));
  EXPECT_EQ(feed_.samples.size(), 499U);
  EXPECT_EQ(feed_.loss, (PacketLoss{201 * kRate}));
}

TEST_P(SampleStreamTest, OldFileThatHasGrownOpensNoGap) {
  ASSERT_OK(feed_.collect_file(make_records(0, 50, 0)));
  ASSERT_OK(feed_.collect_file(make_records(100, 200, 1)));
  ASSERT_OK(feed_.collect_file(make_records(0, 100, 0), 50));
  ASSERT_OK(feed_.collect_file(make_records(200, 300, 2)));
  EXPECT_EQ(feed_.samples.size(), 300U);
  EXPECT_EQ(feed_.loss, (PacketLoss{50 * kRate}));
}

TEST_P(SampleStreamTest, CrashWhoseRecordsAreGoneStatesNoFalseNumber) {
  for (const bool is_large : {false, true}) {
    for (const DecodedInputTraits& traits : {kFile, kPipe}) {
      feed_ = Feed(GetParam(), options_);
      collect_exporters(100, is_large ? 500 : 1, 0);
      ASSERT_OK(feed_.read_records(make_records(0, 100, 0), traits, 0, 1));
      ASSERT_OK(feed_.collect_file(make_records(100, 200, 1)));
      // A small snapshot is in each commit of a file. The intent of a stream states its loss.
      EXPECT_EQ(feed_.loss, (PacketLoss{0, is_large && !traits.is_stream ? 1U : 0U}));
      EXPECT_EQ(feed_.samples.size(), is_large ? 700U : 201U);
    }
  }
}

TEST_P(SampleStreamTest, SpooledRestOfAStreamStatesTheLossOfItsDecoderState) {
  ASSERT_OK(feed_.read_records(make_records(0, 100, 0), kPipe, 0, 1));
  feed_.restart_process();
  ASSERT_OK(
      feed_.read_records(make_records(110, 200, 1), {.is_stream = true, .continues_stream = true}));
  EXPECT_EQ(feed_.loss, (PacketLoss{0, 1}));
}

TEST(IpfixStreamTest, ReplacementDoesNotSendTheHeldRecordsOfAnUnclosedStream) {
  const auto make_record = [](std::uint32_t sequence, const std::string& sets) {
    return std::vector<Record>{
        {make_udp_packet(make_ipfix_message(sequence, sets)), kStartTime + sequence}};
  };
  const std::string data = make_ipfix_set(256, "x" + make_ipv4_header(1, 9));
  // If the first stream is finished, the unclosed one is a successor that has committed nothing.
  for (const bool is_finished : {false, true}) {
    Feed feed(InputFormat::kIpfix);
    ASSERT_OK(feed.read_records(
        make_record(0, make_ipfix_set(2, encode_u16({256, 2, 82, 1, 313, 20})) + data), kSocket));
    if (is_finished) {
      ASSERT_OK(feed.finish_input(true));
    }
    feed.restart_process();
    ASSERT_OK(
        feed.read_records(make_record(1, make_ipfix_configuration(kRate) + data),
                          {.is_socket = true, .is_stream = true, .follows_unclosed_stream = true}));
    EXPECT_EQ(feed.samples.size(), 1U);
  }
}

TEST(IpfixStreamTest, HeldRecordKeepsItsDetailsOrIsALoss) {
  constexpr std::uint32_t kRecordCount = 120'000;  // Exceeds a snapshot.
  std::vector<Record> records;
  for (std::uint32_t sequence = 0; sequence <= kRecordCount; ++sequence) {
    const std::string sets =
        sequence == kRecordCount
            ? make_ipfix_configuration(kRate)
            : (sequence == 0 ? make_ipfix_set(2, encode_u16({256, 2, 82, 1, 313, 20})) : "") +
                  make_ipfix_set(256, "x" + make_ipv4_header(sequence, 9));
    records.push_back({make_udp_packet(make_ipfix_message(sequence, sets)), kStartTime + sequence});
  }
  for (const bool restarts : {false, true}) {
    Feed feed(InputFormat::kIpfix);
    ASSERT_OK(feed.read_records(Records(records).first(kRecordCount)));
    ASSERT_OK(feed.finish_input(true));
    ASSERT_TRUE(feed.samples.empty());
    if (restarts) {
      feed.restart_process();
    }
    ASSERT_OK(feed.read_records(Records(records).last(1)));
    ASSERT_OK(feed.finish_input(false));

    EXPECT_GE(feed.samples.size(), restarts ? 65'536 : kRecordCount);
    EXPECT_EQ(feed.loss, PacketLoss{(kRecordCount - feed.samples.size()) * kRate});
    for (std::uint32_t index = 0; index < feed.samples.size(); ++index) {
      const PacketDetails expected{20, Service::without_ports(17)};
      ASSERT_EQ(feed.samples[index], std::pair(index, kRate));
      ASSERT_EQ(feed.details.at(index), expected) << "index=" << index;
    }
  }
}

TEST_P(SampleStreamTest, SteadyStreamAndRerunWriteNoSnapshot) {
  const std::vector<Record> records = make_records(0, 1000, 0);
  ASSERT_OK(feed_.read_records(records, kPipe, 0, 1));
  ASSERT_OK(feed_.finish_input(false));
  ASSERT_OK(feed_.collect_file(records, records.size()));
  EXPECT_EQ(feed_.snapshot_count, 2U);
}

TEST_P(SampleStreamTest, ReplayCountsAgain) {
  ASSERT_OK(feed_.collect_file(make_records(0, 10, 0)));
  ASSERT_OK(feed_.read_records(make_records(0, 10, 0), {.is_replay = true}));
  ASSERT_OK(feed_.finish_input(false));
  EXPECT_EQ(feed_.samples.size(), 20U);
  EXPECT_EQ(feed_.loss, PacketLoss{});
}

TEST_P(SampleStreamTest, OmittedExportersAreOneLossUnlessTheyWereSilentForADay) {
  for (const CaptureTime second : {1, 100'000}) {
    feed_ = Feed(GetParam(), options_);
    collect_exporters(100, 6000, 0);
    collect_exporters(10'000, 6000, second);
    EXPECT_GT(feed_.snapshot.size(), kMaxSampleSnapshotBytes / 2);
    EXPECT_LE(feed_.snapshot.size(), kMaxSampleSnapshotBytes);
    // The newest exporter remains.
    ASSERT_OK(feed_.collect_file(make_records(3, 4, second + 1, 15'999)));
    EXPECT_EQ(feed_.loss, (PacketLoss{2 * kRate, second == 1 ? 1U : 0U}));
  }
}

TEST_P(SampleStreamTest, SocketStatesAGapAndAnUnmeasuredDropAfterTheTimeout) {
  const auto advance_time = [&](CaptureTime milliseconds) {
    HeaderBatch batch;
    ASSERT_OK(feed_.decoder->advance_time(kStartTime + 1000 * milliseconds, batch));
    feed_.commit_batch(batch);
  };
  std::vector<Record> records = make_records(0, 5, 0);
  records.erase(records.begin() + 2);
  ASSERT_OK(feed_.read_records(records, kSocket));
  HeaderBatch batch;
  feed_.decoder->add_loss({1}, batch);
  advance_time(50);
  EXPECT_EQ(feed_.loss, PacketLoss{});
  advance_time(200);
  EXPECT_EQ(feed_.loss, (PacketLoss{kRate, 0}));
  feed_.decoder->add_loss({1}, batch);
  advance_time(300);
  advance_time(400);
  EXPECT_EQ(feed_.loss, (PacketLoss{kRate, 1}));
  EXPECT_EQ(batch.loss, PacketLoss{});
}

TEST_P(SampleStreamTest, GapWithinTheTimeoutMeasuresTheDropsOfASocket) {
  const std::vector<Record> records = make_records(0, 5, 0);
  ASSERT_OK(feed_.read_records({records.begin(), records.begin() + 2}, kSocket));
  HeaderBatch batch;
  feed_.decoder->add_loss({2}, batch);
  ASSERT_OK(feed_.decoder->advance_time(kStartTime + 50'000, batch));
  const CapturedPacket packet(LinkLayer::kRawIp, as_byte_span(records.back().packet), 0,
                              kStartTime + 140'000);
  ASSERT_OK(feed_.decoder->decode_records({&packet, 1}, batch));
  ASSERT_OK(feed_.decoder->advance_time(kStartTime + 1'000'000, batch));
  feed_.commit_batch(batch);

  EXPECT_EQ(feed_.loss, (PacketLoss{2 * kRate, 0}));
}

TEST_P(SampleStreamTest, CaptureStatesTheGapOfASilentExporterAfterAMinute) {
  std::vector<Record> records = make_records(0, 5, 0);
  records.erase(records.begin() + 2);
  for (const auto& part : {records, make_records(10, 11, 59, 2), make_records(11, 12, 62, 2)}) {
    EXPECT_EQ(feed_.loss.packet_count, 0U);
    feed_.restart_process();
    ASSERT_OK(feed_.read_records(part));
    ASSERT_OK(feed_.finish_input(true));
  }
  EXPECT_EQ(feed_.loss.packet_count, kRate);
}

// Release 0.4.0 refuses a later version, and stores no extension.
TEST_P(SampleStreamTest, BaseOfASnapshotHasVersion2AndContinuesAlone) {
  ASSERT_OK(feed_.collect_file(make_records(0, 3, 0)));
  feed_.snapshot = std::string(SnapshotParts::split_snapshot(feed_.snapshot).base);
  EXPECT_EQ(feed_.snapshot.front(), 2);
  ASSERT_OK(feed_.collect_file(make_records(4, 6, 1)));
  EXPECT_EQ(feed_.samples.size(), 5U);
  EXPECT_EQ(feed_.loss, (PacketLoss{kRate}));
}

TEST_P(SampleStreamTest, ExtensionLeavesTheSnapshotToTheExporters) {
  collect_exporters(100, 6000, 0);
  EXPECT_LT(SnapshotParts::split_snapshot(feed_.snapshot).extension.size(),
            kMaxSampleSnapshotBytes / 32);
}

TEST_P(SampleStreamTest, CopyOfAForgottenDatagramIsAnUnknownLoss) {
  // The uptime or the export time increases.
  std::vector<Record> records = make_records(0, 5000, 0);
  for (std::size_t index = 0; index < records.size(); ++index) {
    const bool is_sflow = GetParam() == InputFormat::kSflow;
    records[index].packet.replace(is_sflow ? 48 : 32, 4,
                                  encode_u32({1'000'000 + (is_sflow ? 1000 * index : index / 10)}));
  }
  ASSERT_OK(feed_.collect_file(records));
  ASSERT_OK(feed_.collect_file({{{records[10].packet, records.back().time + 1}}}));
  EXPECT_NE(feed_.loss.unknown_loss_count, 0U);
}

// Feeds store snapshots, so every later release must read these.
TEST_P(SampleStreamTest, SnapshotOfVersion1Continues) {
  // After the records 0, 1 and 4 of make_records(), with the gap still open.
  const std::string sflow_snapshot =
      "010000008480F9C0C1C48203C9F5C3A791E28FB283018480F9C0C1C4820300000000036400000000010300000000"
      "00000100000000000000000000FFFF0000000100000000000000000000FFFF000000010001030000000000000000"
      "0000FFFF000000010000000000000000000000FFFF000000010404E807190201020202000204E8078480F9C0C1C4"
      "820300000101020202000204E8078480F9C0C1C48203026401000102046401040002000002000002020001000084"
      "80F9C0C1C48203000100000000000000000000FFFF000000010000000000000000000000FFFF000000010003A1EF"
      "BFF6CB9AE3F89501009F84B3D3E8C799C7850100C5E9D0D9D89CAAA69D0100";
  const std::string ipfix_snapshot =
      "010000008480F9C0C1C48203E9B2A3ABE5B889A5108480F9C0C1C4820300000000036400000103A29496C598C2ED"
      "892A028002025201B90214008080F9C0C1C482038102012204018080F9C0C1C48203010000000000000000640080"
      "80F9C0C1C482030106000003640001030202028480F9C0C1C48203008480F9C0C1C4820300000100000000000000"
      "000000FFFF00000001D08603010000039CE0F3BCF197D7C5060091E2AC98E2EEB4CE0C00B6D98AB8DAAEDE86780"
      "0";
  feed_.snapshot =
      boost::algorithm::unhex(GetParam() == InputFormat::kSflow ? sflow_snapshot : ipfix_snapshot);
  ASSERT_OK(feed_.collect_file(make_records(3, 6, 1)));
  EXPECT_THAT(feed_.samples, ElementsAre(std::pair(3, kRate), std::pair(5, kRate)));
  EXPECT_EQ(feed_.loss, (PacketLoss{kRate}));
}

TEST_P(SampleStreamTest, TruncatedSnapshotAndAnotherVersionAreRefused) {
  ASSERT_OK(feed_.collect_file(make_records(0, 3, 0)));
  for (std::size_t size = 1; size < feed_.snapshot.size(); ++size) {
    EXPECT_FALSE(make_sample_decoder(GetParam(), {}, feed_.snapshot.substr(0, size)).ok()) << size;
  }
  EXPECT_THAT(
      make_sample_decoder(GetParam(), {}, '\x04' + feed_.snapshot.substr(1)).error().message,
      HasSubstr("version=4"));
}

// Returns one IPFIX message with one sample, after `sets`.
Record make_ipfix_record(std::uint32_t sequence, CaptureTime second, const std::string& sets = {}) {
  return {make_udp_packet(make_ipfix_message(
              sequence, sets + make_ipfix_set(256, "x" + make_ipv4_header(sequence, 9)))),
          kStartTime + second * kMicrosecondsPerSecond};
}

TEST(IpfixStreamTest, BackfillDoesNotGetALaterRate) {
  Feed feed(InputFormat::kIpfix);
  ASSERT_OK(feed.collect_file({{make_ipfix_record(0, 0, make_ipfix_configuration(10)),
                                make_ipfix_record(500, 5, make_ipfix_configuration(20))}}));
  EXPECT_THAT(feed.collect_file({{make_ipfix_record(200, 2)}}).error().message,
              HasSubstr("--ipfix-sampling-rate"));
  ASSERT_OK(feed.collect_file({{make_ipfix_record(502, 6)}}));
  EXPECT_THAT(feed.samples, ElementsAre(std::pair(0, 10), std::pair(500, 20), std::pair(502, 20)));
}

TEST(IpfixStreamTest, RestartDiscardsTheRateWithOrWithoutAStopOrACrash) {
  enum Interruption : std::uint8_t { kNone, kStop, kCrash };
  for (const Interruption interruption : {kNone, kStop, kCrash}) {
    SCOPED_TRACE(interruption);
    std::vector records = {make_ipfix_record(0, 0, make_ipfix_configuration(1000))};
    for (std::uint32_t sequence = 2; sequence <= 200; ++sequence) {
      records.push_back(make_ipfix_record(sequence, sequence));
    }
    Feed feed(InputFormat::kIpfix);
    ASSERT_OK(feed.read_records(records, kSocket, 0, 1));
    EXPECT_LE(feed.snapshot_count, 12U);
    if (interruption == kStop) {
      ASSERT_OK(feed.finish_input(false));
    }
    if (interruption != kNone) {
      feed.restart_process();
    }
    feed.samples.clear();
    // The first 10 records after the restart are missing, and with them the template and the rate.
    ASSERT_OK(feed.read_records({{make_ipfix_record(10, 300, make_ipfix_set(2, "")),
                                  make_ipfix_record(11, 300, make_ipfix_configuration(10))}},
                                kSocket));
    ASSERT_OK(feed.finish_input(false));
    EXPECT_THAT(feed.samples, ElementsAre(std::pair(11, 10)));
    EXPECT_EQ(feed.loss, PacketLoss{interruption == kCrash ? 10U : 110U});
  }
}

TEST(IpfixStreamTest, RateThatHasChangedAfterAnUnobservedPauseIsAnUnknownLoss) {
  for (const std::uint32_t rate : {10, 1000}) {
    Feed feed(InputFormat::kIpfix);
    ASSERT_OK(feed.collect_file({{make_ipfix_record(0, 0, make_ipfix_configuration(10))}}));
    ASSERT_OK(feed.collect_file({{make_ipfix_record(50, 300)}}));
    ASSERT_OK(feed.collect_file({{make_ipfix_record(51, 301, make_ipfix_configuration(rate))}}));
    EXPECT_EQ(feed.loss, (PacketLoss{480, rate == 10 ? 0U : 1U}));
  }
}

TEST(IpfixStreamTest, RecordsBeforeTheirScopeCountAtTheOnlyRate) {
  // The scope is dot1qCustomerVlanId.
  const std::string records = make_ipfix_set(2, encode_u16({256, 2, 245, 2, 313, 20})) +
                              make_ipfix_set(256, encode_u16({7}) + make_ipv4_header(1, 9));
  const std::string options = make_ipfix_set(3, encode_u16({257, 2, 1, 245, 2, 34, 2})) +
                              make_ipfix_set(257, encode_u16({7, 10}));
  Feed feed(InputFormat::kIpfix);
  ASSERT_OK(feed.collect_file({{{make_udp_packet(make_ipfix_message(0, records)), kStartTime},
                                {make_udp_packet(make_ipfix_message(1, options)), kStartTime}}}));
  EXPECT_THAT(feed.samples, ElementsAre(std::pair(1, 10)));
  EXPECT_EQ(feed.loss, PacketLoss{});
}

TEST(IpfixStreamTest, HeldRecordsOfSeveralExporterAddressesContinueAcrossCommands) {
  const std::string sets = make_ipfix_set(2, encode_u16({256, 2, 130, 4, 313, 20})) +
                           make_ipfix_set(256, encode_u32({1}) + make_ipv4_header(1, 9) +
                                                   encode_u32({2}) + make_ipv4_header(2, 9));
  const std::string options =
      make_ipfix_set(3, encode_u16({257, 1, 1, 34, 4})) + make_ipfix_set(257, encode_u32({10}));
  for (const bool has_extension : {true, false}) {
    Feed feed(InputFormat::kIpfix);
    ASSERT_OK(feed.read_records({{{make_udp_packet(make_ipfix_message(0, sets)), kStartTime}}}));
    ASSERT_OK(feed.finish_input(true));
    if (!has_extension) {
      feed.snapshot = std::string(SnapshotParts::split_snapshot(feed.snapshot).base);
    }
    ASSERT_OK(
        feed.collect_file({{{make_udp_packet(make_ipfix_message(2, options)), kStartTime + 1}}}));
    EXPECT_EQ(feed.samples.size(), has_extension ? 2U : 0U);
    EXPECT_EQ(feed.loss, PacketLoss{has_extension ? 0U : 20U});
  }
}

TEST(SflowStreamTest, SocketReturnsTheSamplesOfAFurtherAgentAtOnce) {
  const auto make_record = [](std::uint32_t agent, std::uint32_t sequence, std::uint32_t host) {
    const std::string record = make_sflow_header_record(make_ipv4_header(10U << 24 | host, 9), 11);
    return Record{make_udp_packet(make_sflow_datagram(
                      agent, sequence, {make_sflow_flow_sample(kRate, {record}, {sequence})})),
                  kStartTime};
  };
  for (const bool is_linked : {false, true}) {
    Feed feed(InputFormat::kSflow);
    const std::vector records = {make_record(1, 1, 1), make_record(2, 1, 2), make_record(1, 2, 3),
                                 make_record(2, 2, is_linked ? 3 : 4)};
    ASSERT_EQ(feed.read_records(records, kSocket, 0, 1).ok(), !is_linked);
    EXPECT_EQ(feed.samples.size(), is_linked ? 3U : 4U);
    EXPECT_EQ(feed.loss.unknown_loss_count, 1U);
    EXPECT_EQ(feed.decoder->take_refusal_loss().unknown_loss_count, is_linked ? 1U : 0U);
  }
}

TEST(IpfixStreamTest, ScopesAndDirectionsContinueAcrossCommands) {
  // portId, flowDirection, ingressInterface and ipHeaderPacketSection.
  std::string sets = make_ipfix_set(2, encode_u16({256, 4, 142, 2, 61, 2, 10, 2, 313, 20})) +
                     make_ipfix_set(3, encode_u16({257, 2, 1, 142, 2, 34, 2})) +
                     make_ipfix_set(257, encode_u16({1, 10, 2, 1000}));
  Feed feed(InputFormat::kIpfix);
  for (std::uint16_t index = 0; index < 20; ++index) {
    const auto port = static_cast<std::uint16_t>(1 + index / 2 % 2);
    const auto direction = static_cast<std::uint16_t>(index % 2);
    sets +=
        make_ipfix_set(256, encode_u16({port, direction, port}) + make_ipv4_header(index / 2, 9));
    const std::string message =
        make_ipfix_message(index == 0 ? 0 : index + 2, std::exchange(sets, {}));
    ASSERT_OK(feed.collect_file({{{make_udp_packet(message), kStartTime + index}}}));
  }
  ASSERT_EQ(feed.samples.size(), 10U);
  for (std::uint32_t index = 0; index < 10; ++index) {
    EXPECT_EQ(feed.samples[index], std::pair(index, index % 2 == 0 ? 10U : 1000U));
  }
  EXPECT_EQ(feed.loss, PacketLoss{});
}

TEST(IpfixStreamTest, RecordsOfARefusedFileCountOnceWithTheOption) {
  const std::vector records = {make_ipfix_record(0, 0, make_ipfix_configuration(0)),
                               make_ipfix_record(2, 0)};
  Feed feed(InputFormat::kIpfix);
  ASSERT_FALSE(feed.collect_file(records).ok());
  feed.restart_process({.ipfix_sampling_rate = 7});
  ASSERT_OK(feed.collect_file(records, records.size()));
  ASSERT_OK(feed.collect_file(records, records.size()));
  EXPECT_THAT(feed.samples, ElementsAre(std::pair(0, 7), std::pair(2, 7)));
  EXPECT_EQ(feed.loss, PacketLoss{});
}

}  // namespace
}  // namespace trafmat
