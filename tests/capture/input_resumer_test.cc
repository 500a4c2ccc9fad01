#include "client/input_resumer.h"

#include <gmock/gmock.h>

#include <random>

#include "ingest/methods.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

struct Packet {
  std::uint32_t source;
  CaptureTime timestamp;
  std::uint64_t preceding_drop_count = 0;
};

// Packet i of one long capture has source i and the time 1 + i / 2.
std::vector<Packet> make_packets(std::uint32_t begin, std::uint32_t end) {
  std::vector<Packet> packets;
  for (std::uint32_t index = begin; index < end; ++index) {
    packets.push_back({index, 1 + index / 2});
  }
  return packets;
}

// Returns seven packets per read.
class PacketListSource final : public BatchSource {
 public:
  PacketListSource(std::span<const Packet> packets, std::uint64_t final_drop_count)
      : packets_(packets), final_drop_count_(final_drop_count) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    batch_.clear_headers();
    batch_.loss.packet_count = packets_.empty() ? std::exchange(final_drop_count_, 0)
                                                : packets_.front().preceding_drop_count;
    for (; !packets_.empty() && batch_.headers.size() < 7 &&
           (batch_.headers.empty() || packets_.front().preceding_drop_count == 0);
         packets_ = packets_.subspan(1)) {
      batch_.headers.push_back({packets_.front().source, 0, 0});
      batch_.timestamps.push_back(packets_.front().timestamp);
    }
    return batch_.headers;
  }

  InputStatistics get_statistics() override { return {}; }

 private:
  std::span<const Packet> packets_;
  std::uint64_t final_drop_count_;
};

class InputResumerTest : public testing::Test {
 protected:
  // Returns the number of new packets. Holds at most 50 packets for comparison.
  Result<std::size_t> send_packets(const std::vector<Packet>& packets,
                                   InputKind kind = InputKind::kFile,
                                   std::uint64_t final_drop_count = 0) {
    const StopFlag stop = false;
    InputResumer resumer(
        {.name = "/dev/null", .kind = kind, .max_followed_timestamp = max_followed_timestamp_},
        [&](const Input& input) -> Result<std::unique_ptr<HeaderSource>> {
          return std::make_unique<PacketListSource>(
              input.options.decodes_as_first_release ? first_release_packets_ : packets,
              final_drop_count);
        },
        stop, 50);
    FeedWriterConfig config;
    TRAFMAT_TRY(resumer.set_aliases(config));
    resumer.start_resuming(session_);
    std::string& cursor = *session_.input_cursors.emplace(session_.input_cursors.begin());
    for (std::size_t count = 0;;) {
      TRAFMAT_ASSIGN(const auto headers, resumer.read_headers());
      const auto [drop_count, unknown_loss_count] = resumer.take_loss();
      unknown_loss_count_ += unknown_loss_count;
      lost_count_ += drop_count;
      if (!headers.empty() || drop_count != 0) {
        cursor = resumer.advance_cursor(headers.size());
        EXPECT_LE(cursor.size(), kMaxInputCursorBytes);
      }
      for (const PacketHeader& header : headers) {
        sources_.push_back(std::uint32_t{header.source});
      }
      if (headers.empty()) {
        EXPECT_EQ(count + resumer.get_resumed_count(), packets.size());
        return count;
      }
      count += headers.size();
    }
  }

  // Records `packets` as release 0.1.0 did, without their timestamps.
  void add_version_1_cursor(const std::vector<Packet>& packets) {
    InputCursor cursor(AnonymizationKey{});
    for (const Packet& packet : packets) {
      cursor.advance_past(std::array{PacketHeader{packet.source, 0, 0}}, {});
    }
    const InputPosition end = cursor.compute_position();
    session_.input_cursors.push_back("\x01" + format_bytes(end.header_count) + end.digest +
                                     end.prefix_digests);
  }

  // Rewrites the newest cursor as release 0.2.0 recorded it.
  void convert_to_version_2() {
    const InputPosition end = InputPosition::parse_bytes(session_.input_cursors.front()).value();
    session_.input_cursors.front() =
        "\x02" + format_bytes(end.header_count).substr(0, 7) + end.digest.substr(0, 8) +
        format_bytes(end.profile->first_timestamp) + format_bytes(end.profile->last_timestamp) +
        format_bytes(end.tail_digests) + end.prefix_digests;
  }

  static std::string format_bytes(const auto& value) {
    return {reinterpret_cast<const char*>(&value), sizeof(value)};
  }

  // Sends packets [begin, end) of `capture`, and with `is_closed` the drops that follow them.
  Result<std::size_t> send_range(const std::vector<Packet>& capture, std::size_t begin,
                                 std::size_t end, bool is_closed = true) {
    const auto range = std::span(capture).subspan(begin, end - begin);
    std::vector<Packet> packets(range.begin(), range.end());
    packets.front().preceding_drop_count = 0;
    return send_packets(packets, InputKind::kFile,
                        is_closed && end < capture.size() ? capture[end].preceding_drop_count : 0);
  }

  FeedWriterStatus session_;
  std::vector<Packet> first_release_packets_;  // The input as release 0.1.0 decodes it.
  std::vector<std::uint32_t> sources_;         // Of the feed.
  std::uint64_t lost_count_ = 0;
  std::uint64_t unknown_loss_count_ = 0;
  std::optional<CaptureTime> max_followed_timestamp_;
};

TEST_F(InputResumerTest, PipeResumesAfterMorePacketsThanAreHeld) {
  EXPECT_EQ(send_packets(make_packets(0, 1000), InputKind::kStream).value(), 1000U);
  EXPECT_EQ(send_packets(make_packets(0, 1500), InputKind::kStream).value(), 500U);
  EXPECT_EQ(send_packets(make_packets(701, 1600), InputKind::kStream).value(), 100U);
}

TEST_F(InputResumerTest, OtherPacketsAfterALongComparisonAreReadAgainOrRefused) {
  EXPECT_EQ(send_packets(make_packets(0, 1000)).value(), 1000U);
  std::vector<Packet> other = make_packets(100, 1100);
  for (Packet& packet : other) {
    packet.source += 5000;
  }
  EXPECT_THAT(send_packets(other, InputKind::kStream).error().message,
              HasSubstr("save it to a file"));
  EXPECT_EQ(send_packets(other).value(), 1000U);
  EXPECT_EQ(send_packets(other).value(), 0U);
}

TEST_F(InputResumerTest, SuccessorWithSlightlyOlderTimestampsLosesNothing) {
  EXPECT_EQ(send_packets(make_packets(0, 1000)).value(), 1000U);
  std::vector<Packet> next = make_packets(1000, 1040);
  next[0].timestamp -= 9;
  next[1].timestamp -= 1;
  EXPECT_EQ(send_packets(next).value(), 40U);
}

TEST_F(InputResumerTest, OverlapEndsAtALastPacketThatIsOutOfOrder) {
  std::vector<Packet> packets = make_packets(0, 300);
  packets[199].timestamp -= 5;
  EXPECT_EQ(send_packets({packets.begin(), packets.begin() + 200}).value(), 200U);
  EXPECT_EQ(send_packets({packets.begin() + 100, packets.end()}).value(), 100U);
}

// Consecutive packets of one interface, 1 ms apart.
struct PacketBlock {
  CaptureTime begin_milliseconds;
  CaptureTime end_milliseconds;
};

// Each timestamp has `run_size` packets, and the timestamps cycle through `link_count` links.
std::vector<Packet> make_block_packets(const std::vector<PacketBlock>& blocks,
                                       std::size_t run_size = 1, std::uint32_t link_count = 1) {
  std::vector<Packet> packets;
  for (const auto& [begin, end] : blocks) {
    for (CaptureTime time = begin; time < end; ++time) {
      packets.insert(packets.end(), run_size,
                     {static_cast<std::uint32_t>(time % link_count), 1 + (1000 * time)});
    }
  }
  return packets;
}

TEST_F(InputResumerTest, RotationWithinATimestampOfTwoInterfacesLosesNothing) {
  const std::vector<std::array<std::vector<PacketBlock>, 2>> rotations{
      {{{{0, 1000}, {800, 870}}, {{869, 1050}, {1000, 1300}}}},
      {{{{0, 1000}}, {{999, 1000}, {800, 900}, {1000, 1300}}}}};
  for (const std::size_t run_size : {1, 2, 3, 45}) {
    for (const auto& files : rotations) {
      session_ = {};
      for (const std::vector<PacketBlock>& blocks : files) {
        const std::vector<Packet> packets = make_block_packets(blocks, run_size, 100);
        const Result<std::size_t> count = send_packets(packets);
        ASSERT_TRUE(count.ok()) << count.error().message;
        EXPECT_EQ(*count, packets.size()) << run_size;
      }
    }
  }
}

TEST_F(InputResumerTest, OverlapOfTwoTimestampsOfALaggingInterfaceIsLeftOut) {
  EXPECT_EQ(send_packets(make_block_packets({{0, 1000}, {800, 870}})).value(), 1070U);
  EXPECT_EQ(send_packets(make_block_packets({{868, 1100}})).value(), 230U);
}

TEST_F(InputResumerTest, LaggingInterfaceMayHaveTheFirstPacketOfAnEarlierFlood) {
  const std::vector<std::array<std::vector<PacketBlock>, 2>> rotations{
      {{{{300, 500}, {0, 200}}, {{500, 700}, {200, 400}}}},
      {{{{200, 400}, {0, 200}}, {{400, 600}, {200, 400}}}},
      {{{{300, 700}}, {{700, 800}, {100, 400}}}}};
  for (const std::uint32_t link_count : {1, 2}) {
    for (const auto& files : rotations) {
      session_ = {};
      for (const std::vector<PacketBlock>& blocks : files) {
        const Result<std::size_t> count = send_packets(make_block_packets(blocks, 1, link_count));
        ASSERT_TRUE(count.ok()) << count.error().message;
        EXPECT_EQ(*count, 400U);
      }
      for (const std::vector<PacketBlock>& blocks : files) {
        EXPECT_EQ(send_packets(make_block_packets(blocks, 1, link_count)).value(), 0U);
      }
    }
  }
}

TEST_F(InputResumerTest, ConcatenationThatEndsWithATruncatedCopyIsRefused) {
  const std::vector<std::pair<std::vector<PacketBlock>, std::uint32_t>> inputs{
      {{{100, 400}}, 1}, {{{700, 800}, {300, 400}}, 1}, {{{700, 800}, {100, 400}}, 100}};
  for (const auto& [blocks, link_count] : inputs) {
    session_ = {};
    EXPECT_EQ(send_packets(make_block_packets({{300, 700}}, 1, link_count)).value(), 400U);
    EXPECT_THAT(send_packets(make_block_packets(blocks, 1, link_count)).error().message,
                HasSubstr("has shrunk"));
  }
}

TEST_F(InputResumerTest, ResumesVersion1CursorEvenIfSomePacketsAreNowDecodedDifferently) {
  std::vector<Packet> earlier = make_packets(0, 300);
  add_version_1_cursor(earlier);
  EXPECT_EQ(send_packets(make_packets(0, 400)).value(), 100U);

  session_ = {};
  earlier[5].source = 0;
  add_version_1_cursor(earlier);
  first_release_packets_ = make_packets(0, 400);
  EXPECT_THAT(send_packets(make_packets(0, 400)).error().message, HasSubstr("but they differ"));
  first_release_packets_ = earlier;
  EXPECT_EQ(send_packets(make_packets(0, 400)).value(), 100U);
}

TEST_F(InputResumerTest, ResumesVersion2Cursors) {
  for (const auto& [begin, end, expected] : std::vector<std::array<std::uint32_t, 3>>{
           {100, 400, 300}, {100, 500, 100}, {450, 600, 100}, {600, 700, 100}, {0, 800, 200}}) {
    EXPECT_EQ(send_packets(make_packets(begin, end)).value(), expected) << begin;
    convert_to_version_2();
  }
}

TEST_F(InputResumerTest, MergedCopyIsRefusedBeforeAKnownPacketIsSent) {
  EXPECT_EQ(send_packets(make_packets(100, 300)).value(), 200U);
  for (const std::uint32_t begin : {200, 0}) {
    std::vector<Packet> merged;
    for (const Packet& packet : make_packets(begin, 400)) {
      merged.push_back({packet.source + 5000, packet.timestamp});
      merged.push_back(packet);
    }
    EXPECT_THAT(send_packets(merged).error().message, HasSubstr("merged copy"));
    EXPECT_EQ(std::ranges::count_if(sources_, [](auto s) { return s >= 100 && s < 300; }), 200);
  }
}

TEST_F(InputResumerTest, FilesAfterAClockErrorAreNew) {
  std::vector<Packet> packets = make_packets(0, 1000);
  packets.back().timestamp += 3600 * kMicrosecondsPerSecond;
  EXPECT_EQ(send_packets(packets).value(), 1000U);
  EXPECT_EQ(send_packets(make_packets(1000, 1900)).value(), 900U);
  EXPECT_THAT(send_packets(make_packets(100, 200)).error().message, HasSubstr("time range"));
}

TEST_F(InputResumerTest, CaptureWhoseCursorHasExpiredIsRefused) {
  EXPECT_EQ(send_packets(make_packets(0, 100)).value(), 100U);
  EXPECT_EQ(send_packets(make_packets(100, 200)).value(), 100U);
  session_.input_cursors.pop_back();
  session_.omitted_inputs_time = 1000;
  EXPECT_THAT(send_packets(make_packets(0, 100)).error().message, HasSubstr("retention"));
  EXPECT_EQ(send_packets(make_packets(100, 200)).value(), 0U);
  EXPECT_EQ(send_packets(make_packets(200, 300)).value(), 100U);
}

TEST_F(InputResumerTest, CorrectedClockDoesNotRefuseLaterCaptures) {
  constexpr CaptureTime kCommitTime = 1'000'000;
  EXPECT_EQ(send_packets({{1, kCommitTime + 5000}, {2, kCommitTime + 5001}}).value(), 2U);
  EXPECT_EQ(send_packets({{3, kCommitTime + 10}, {4, kCommitTime + 11}}).value(), 2U);
  session_.input_cursors.pop_back();
  session_.omitted_inputs_time = kCommitTime;
  EXPECT_EQ(send_packets({{5, kCommitTime + 20}, {6, kCommitTime + 21}}).value(), 2U);
  EXPECT_THAT(send_packets(make_packets(0, 100)).error().message, HasSubstr("retention"));
}

TEST_F(InputResumerTest, GapAfterVersion2CursorIsALoss) {
  max_followed_timestamp_ = 0;
  for (const auto& [begin, expected] :
       std::vector<std::array<std::uint32_t, 2>>{{0, 0}, {100'000, 0}, {10'000'000, 1}}) {
    EXPECT_EQ(send_packets(make_packets(begin, begin + 100)).value(), 100U);
    EXPECT_EQ(unknown_loss_count_, expected);
    convert_to_version_2();
  }
}

// Has bursts of one link, up to 40 packets per timestamp, and drops.
std::vector<Packet> make_random_capture(std::mt19937& random) {
  const std::uint32_t burst_size = std::array{1, 3, 16, 100}[random() % 4];
  const std::uint32_t run_size = std::array{1, 2, 8, 40}[random() % 4];
  std::vector<Packet> capture{{0, random() % 2 * 1'000'000}};
  while (capture.size() < 2000) {
    capture.push_back({capture.back().source + (random() % burst_size == 0 ? 1 : 0),
                       capture.back().timestamp + (random() % run_size == 0 ? 1 : 0),
                       random() % 10 == 0 ? 1 + (random() % 9) : 0});
  }
  return capture;
}

// The model is a prefix of the capture. Each input continues it, begins within it, or repeats
// earlier inputs. An overlap has two timestamps, because one proves nothing.
TEST_F(InputResumerTest, RandomCutsOfOneCaptureCountEachPacketAndDropOnce) {
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::vector<Packet> capture = make_random_capture(random);
    session_ = {};
    sources_.clear();
    lost_count_ = 0;
    std::vector<std::size_t> cuts{0};
    while (cuts.back() < capture.size()) {
      const std::size_t known_count = cuts.back();
      std::size_t end = std::min(capture.size(), known_count + 1 + (random() % 300));
      while (end < capture.size() && capture[end - 1].timestamp == capture[known_count].timestamp) {
        ++end;
      }
      std::size_t begin = known_count;
      if (const auto kind = random() % 4; kind == 0) {
        begin = cuts[random() % cuts.size()];
      } else if (kind == 1 && known_count != 0) {
        begin -= 1 + (random() % std::min<std::size_t>(known_count, random() % 2 == 0 ? 30 : 900));
        while (capture[begin].timestamp == capture[known_count - 1].timestamp) {
          --begin;
        }
      }
      SCOPED_TRACE(fmt::format("[{}, {}) after {}", begin, end, known_count));
      for (const bool is_closed : {random() % 2 == 0, true}) {
        ASSERT_OK(send_range(capture, begin, end, is_closed));
        ASSERT_EQ(sources_.size(), end);
      }
      cuts.push_back(end);
      // An excerpt is refused or left out.
      const std::size_t first = random() % end;
      const std::size_t last = first + (random() % (end - first));
      if (capture[first].timestamp + 1 < capture[last].timestamp) {
        SCOPED_TRACE(fmt::format("excerpt [{}, {}]", first, last));
        const std::size_t cut = *std::ranges::upper_bound(cuts, last) - 1;
        const std::size_t start = *std::prev(std::ranges::upper_bound(cuts, first));
        for (const auto& [from, to] : {std::pair(start, cut), std::pair(start, last)}) {
          if (to == cut || capture[*std::prev(std::ranges::upper_bound(cuts, last))].timestamp <
                               capture[last].timestamp) {
            static_cast<void>(send_range(capture, from, to + 1));
            ASSERT_EQ(sources_.size(), end) << from << " " << to;
          }
        }
      }
    }
    std::uint64_t drop_count = 0;
    for (std::size_t index = 0; index < capture.size(); ++index) {
      ASSERT_EQ(sources_[index], capture[index].source);
      drop_count += capture[index].preceding_drop_count;
    }
    ASSERT_EQ(lost_count_, drop_count);
  }
}

}  // namespace
}  // namespace trafmat
