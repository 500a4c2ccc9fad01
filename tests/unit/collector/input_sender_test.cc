#include "collector/input_sender.h"

#include <gmock/gmock.h>

#include <numeric>

#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

constexpr CaptureTime kFirstTime = 1'700'000'000 * kMicrosecondsPerSecond;
constexpr CaptureTime kPacketInterval = 1000;

struct Capture {
  // Packet i has source i, and a time that grows with i.
  static Capture make_range(std::uint32_t begin, std::uint32_t end, std::uint32_t destination = 1) {
    Capture capture;
    for (std::uint32_t index = begin; index < end; ++index) {
      capture.add_frame(index, make_ipv4_frame(index, destination));
    }
    return capture;
  }

  void add_frame(std::uint32_t index, std::string frame) {
    times.push_back(kFirstTime + (index * kPacketInterval));
    frames.push_back(std::move(frame));
  }

  Capture& add_capture(const Capture& other) {
    for (const auto& [offset, count] : other.drop_counts) {
      drop_counts[frames.size() + offset] += count;
    }
    std::ranges::copy(other.times, std::back_inserter(times));
    std::ranges::copy(other.frames, std::back_inserter(frames));
    return *this;
  }

  std::vector<CaptureTime> times;
  std::vector<std::string> frames;
  std::map<std::size_t, std::uint64_t> drop_counts;  // By the offset of the next record.
};

class CaptureSource final : public RecordSource {
 public:
  explicit CaptureSource(Capture capture) : capture_(std::move(capture)) {}

  Result<RecordBatch> read_records() override {
    constexpr std::size_t kBatchSize = 100;
    const std::uint64_t drop_count = std::exchange(capture_.drop_counts[offset_], 0);
    packets_.clear();
    for (; offset_ < capture_.frames.size() && packets_.size() < kBatchSize &&
           (packets_.empty() || !capture_.drop_counts.contains(offset_));
         ++offset_) {
      packets_.emplace_back(LinkLayer::kEthernet, as_byte_span(capture_.frames[offset_]), 0,
                            capture_.times[offset_]);
    }
    return RecordBatch{.packets = packets_, .loss = {drop_count}, .is_end = packets_.empty()};
  }

  InputStatistics get_statistics() override { return {}; }

 private:
  Capture capture_;
  std::size_t offset_ = 0;
  std::vector<CapturedPacket> packets_;
};

// Makes each commit durable, until it fails.
struct FakeFeed final : FeedSink {
  Status submit_commit(const FeedCommit& commit) override {
    if (remaining_commit_count-- == 0) {
      return make_error(ErrorCode::kFenced, "fenced");
    }
    std::ranges::transform(commit.headers, std::back_inserter(sources),
                           [](const PacketHeader& header) { return header.source; });
    loss += commit.loss;
    for (const wire::LedgerUpdate& update : commit.ledger_updates) {
      table[update.key()] = update;
    }
    for (const std::uint64_t stream : commit.closed_streams) {
      open_streams.erase(stream);
    }
    return {};
  }
  Status flush() override { return {}; }

  std::vector<std::uint32_t> sources;
  PacketLoss loss;
  std::map<std::uint64_t, wire::LedgerUpdate> table;
  std::set<std::uint64_t> open_streams;
  std::size_t remaining_commit_count = SIZE_MAX;
};

std::vector<std::uint32_t> list_range(std::uint32_t begin, std::uint32_t end) {
  std::vector<std::uint32_t> values(end - begin);
  std::iota(values.begin(), values.end(), begin);
  return values;
}

class InputSenderTest : public testing::Test {
 protected:
  // Acts as a new process.
  Result<InputOutcome> send_stream(const Capture& capture, InputSenderConfig config = {}) {
    std::vector<wire::LedgerUpdate> table;
    for (const auto& [key, update] : feed_.table) {
      if (!update.value().empty()) {
        table.push_back(update);
      }
    }
    InputLedger ledger = InputLedger::parse_table(table, std::string(32, 'k')).value();
    const auto decoder = RecordDecoder::create(config.format, config.options,
                                               ledger.get_exporter_snapshot(config.format))
                             .value();
    config.name = "input";
    config.open_streams = feed_.open_streams;
    CaptureSource source(capture);
    InputSender sender(std::move(config), source, *decoder, ledger, feed_);
    for (bool has_more = true; has_more;) {
      TRAFMAT_ASSIGN(has_more, sender.send_next_batch());
    }
    return sender.get_outcome();
  }

  Result<InputOutcome> send_file(const Capture& capture, InputSenderConfig config = {}) {
    config.description.file = {.path = "/directory/input", .status = {.id = {.inode = 1}}};
    config.reopen_source = [&]() -> Result<std::unique_ptr<RecordSource>> {
      ++reopen_count_;
      return std::make_unique<CaptureSource>(capture);
    };
    return send_stream(capture, std::move(config));
  }

  FakeFeed feed_;
  int reopen_count_ = 0;
};

TEST_F(InputSenderTest, PacketsAndDropsCountOnceAfterAFailureAtAnyCommit) {
  Capture capture = Capture::make_range(0, 500);
  capture.drop_counts = {{0, 1}, {100, 20}, {250, 300}, {500, 4000}};
  for (std::size_t commit_count = 0; commit_count < 10; ++commit_count) {
    feed_ = {};
    for (const std::size_t limit : {commit_count, commit_count, SIZE_MAX, SIZE_MAX}) {
      feed_.remaining_commit_count = limit;
      std::ignore = send_file(capture);
    }
    EXPECT_EQ(feed_.sources, list_range(0, 500));
    EXPECT_EQ(feed_.loss, PacketLoss{4321});
  }
}

TEST_F(InputSenderTest, DropsThatAreWrittenAfterTheLastCollectedPacketCountOnce) {
  Capture capture = Capture::make_range(0, 300);
  for (const std::uint64_t drop_count : {0, 5, 5, 12, 12}) {
    capture.drop_counts[300] = drop_count;
    ASSERT_OK(send_file(capture));
    EXPECT_EQ(feed_.loss, PacketLoss{drop_count});
  }
  EXPECT_EQ(feed_.sources, list_range(0, 300));
}

TEST_F(InputSenderTest, DropsOfAnEntryDoNotCancelThoseOfLaterRecords) {
  Capture first = Capture::make_range(0, 300);
  first.drop_counts[300] = 10;
  ASSERT_OK(send_file(first));
  Capture second = Capture::make_range(300, 600);
  second.drop_counts[300] = 5;
  // Converting the first capture has removed its drops.
  const Capture concatenation = Capture::make_range(0, 300).add_capture(second);
  for (int run = 0; run < 2; ++run) {
    ASSERT_OK(send_file(concatenation));
    EXPECT_EQ(feed_.loss, PacketLoss{15});
  }
}

TEST_F(InputSenderTest, DropsOfAFileWithoutPacketsCountOnce) {
  for (int run = 0; run < 2; ++run) {
    ASSERT_OK(send_file({.drop_counts = {{0, 7}}}));
    EXPECT_EQ(feed_.loss, PacketLoss{7});
  }
}

TEST_F(InputSenderTest, LongPrefixIsSkippedWithoutHoldingOrRereadingIt) {
  ASSERT_OK(send_file(Capture::make_range(0, 5000)));
  EXPECT_EQ(send_file(Capture::make_range(0, 6000), {.max_held_bytes = 10'000})
                .value()
                .resumed_header_count,
            5000U);
  EXPECT_EQ(send_stream(Capture::make_range(0, 7000), {.max_held_bytes = 10'000})
                .value()
                .resumed_header_count,
            6000U);
  EXPECT_EQ(feed_.sources, list_range(0, 7000));
  EXPECT_EQ(reopen_count_, 0);
}

TEST_F(InputSenderTest, OverlapBeyondTheMemoryLimitIsSkipped) {
  ASSERT_OK(send_file(Capture::make_range(0, 2000)));
  const InputSenderConfig config{.max_held_bytes = 10'000};
  EXPECT_EQ(send_stream(Capture::make_range(1000, 2200), config).value().resumed_header_count,
            1000U);
  Capture overlap = Capture::make_range(1600, 3000);
  overlap.drop_counts = {{10, 1}, {600, 20}, {1400, 300}};
  EXPECT_EQ(send_file(overlap, config).value().resumed_header_count, 600U);
  EXPECT_EQ(feed_.sources, list_range(0, 3000));
  EXPECT_EQ(feed_.loss, PacketLoss{320});
}

TEST_F(InputSenderTest, NewRecordsBeyondTheMemoryLimitAreReadAgainOrRefused) {
  // Admission keeps the keys of the shorter prefix only.
  for (const std::uint32_t count : {2000, 70'000}) {
    feed_ = {};
    reopen_count_ = 0;
    ASSERT_OK(send_stream(Capture::make_range(0, count)));
    Capture capture = Capture::make_range(0, count - 1);
    capture.add_capture(Capture::make_range(count - 1, count + 500, /*destination=*/2));
    capture.drop_counts = {{10, 1}, {count + 500, 20}};
    const InputSenderConfig config{.policy = OverlapPolicy::kAppend, .max_held_bytes = 10'000};
    // Without its second packet, the overlap is ambiguous.
    if (count == 2000) {
      capture.frames.erase(capture.frames.begin() + 1);
      capture.times.erase(capture.times.begin() + 1);
      capture.drop_counts = {{10, 1}, {capture.frames.size(), 20}};
    }

    EXPECT_THAT(send_stream(capture, config).value().error.value_or(Error{}).message,
                HasSubstr("save the input to a file"));
    EXPECT_EQ(feed_.sources.size(), count);

    EXPECT_TRUE(send_file(capture, config).value().is_complete);
    EXPECT_EQ(feed_.sources.size(), count + capture.frames.size());
    EXPECT_EQ(feed_.loss, PacketLoss{21});
    EXPECT_GE(reopen_count_, 1);
  }
}

TEST_F(InputSenderTest, OverlapBeyondTheBoundaryKeysNeedsTheEarlierFile) {
  const Capture earlier = Capture::make_range(0, 9000);
  ASSERT_OK(send_file(earlier));
  const Capture overlap = Capture::make_range(4000, 10'000);
  const InputOutcome refusal = send_file(overlap).value();
  EXPECT_EQ(refusal.error.value_or(Error{}).code, ErrorCode::kConflict);

  const auto visit_files = [&](const LedgerEntry&, const RecordSourceVisitor& visit_source) {
    for (const Capture& capture : {overlap, Capture::make_range(0, 8999), earlier}) {
      CaptureSource source(capture);
      EXPECT_EQ(visit_source(source), capture.frames.size() == 9000);
    }
  };
  EXPECT_EQ(send_file(overlap, {.visit_earlier_files = visit_files}).value().resumed_header_count,
            5000U);
  EXPECT_EQ(feed_.sources, list_range(0, 10'000));
}

TEST_F(InputSenderTest, UnobservedTimeIsStatedUnlessTheInputContinuesItsEntry) {
  ASSERT_OK(send_file(Capture::make_range(0, 100), {.follows_unobserved_time = true}));
  ASSERT_OK(send_file(Capture::make_range(0, 200), {.follows_unobserved_time = true}));
  EXPECT_EQ(feed_.loss, PacketLoss{});
  ASSERT_OK(send_file(Capture::make_range(700, 900), {.follows_unobserved_time = true}));
  EXPECT_EQ(feed_.loss, (PacketLoss{.unobserved_microseconds = 501 * kPacketInterval}));
}

TEST_F(InputSenderTest, UnobservedTimeIncludesTheOffsetOfAClockThatIsBehind) {
  InputSenderConfig config{.description = {.is_live = true, .clock_offset = ClockOffset{}},
                           .follows_unobserved_time = true};
  ASSERT_OK(send_stream(Capture::make_range(1000, 1100), config));
  config.description.clock_offset = {-2000 * std::int64_t{kPacketInterval}};
  ASSERT_OK(send_stream(Capture::make_range(0, 100), config));
  EXPECT_EQ(feed_.loss, (PacketLoss{.unobserved_microseconds = 901 * kPacketInterval}));
}

TEST_F(InputSenderTest, LiveInputDiscardsAmbiguousRecordsWithOneLoss) {
  ASSERT_OK(send_stream(Capture::make_range(0, 9000)));
  const InputOutcome outcome =
      send_stream(Capture::make_range(4000, 10'000), {.description = {.is_live = true}}).value();
  EXPECT_TRUE(outcome.is_complete);
  EXPECT_EQ(outcome.ambiguous_record_count + outcome.resumed_header_count, 5000U);
  EXPECT_EQ(feed_.sources, list_range(0, 10'000));
  EXPECT_EQ(feed_.loss, (PacketLoss{0, 1}));
}

TEST_F(InputSenderTest, CopyOfAnUnclosedStreamClosesItOnlyAtItsEnd) {
  const Capture capture = Capture::make_range(0, 500);
  feed_.open_streams = {77};
  feed_.remaining_commit_count = 2;
  ASSERT_FALSE(send_stream(capture, {.description = {.stream_id = 77}}).ok());
  feed_.remaining_commit_count = SIZE_MAX;

  EXPECT_FALSE(send_file(Capture::make_range(0, 300), {.is_stopped = [] { return true; }})
                   .value()
                   .is_complete);
  EXPECT_EQ(feed_.open_streams.size(), 1U);
  ASSERT_OK(send_file(capture));
  EXPECT_EQ(feed_.open_streams.size(), 0U);
  EXPECT_EQ(feed_.sources, list_range(0, 500));
}

TEST_F(InputSenderTest, SamplesThatWereRefusedForTheirRateAreSentWithIt) {
  const std::string header = make_ipv4_header(1, 2);
  Capture capture;
  capture.add_frame(
      0, make_udp_frame(make_ipfix_message(0, make_ipfix_set(2, encode_u16({256, 1, 313, 20})))));
  for (std::uint32_t index = 0; index < 300; ++index) {
    capture.add_frame(1 + index,
                      make_udp_frame(make_ipfix_message(index, make_ipfix_set(256, header))));
  }
  const InputOutcome refusal = send_file(capture, {.format = InputFormat::kIpfix}).value();
  EXPECT_THAT(refusal.error.value_or(Error{}).message, HasSubstr("--ipfix-sampling-rate"));
  for (int run = 0; run < 2; ++run) {
    ASSERT_OK(
        send_file(capture, {.format = InputFormat::kIpfix, .options = {.ipfix_sampling_rate = 8}}));
    EXPECT_EQ(feed_.sources.size(), 300U);
    EXPECT_EQ(feed_.loss, PacketLoss{});
  }
}

}  // namespace
}  // namespace trafmat
