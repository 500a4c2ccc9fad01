#include "client/input_resumer.h"

#include <gmock/gmock.h>

#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

struct Packet {
  std::uint32_t source;
  CaptureTime timestamp;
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
  explicit PacketListSource(std::span<const Packet> packets) : packets_(packets) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    batch_.clear_headers();
    for (; !packets_.empty() && batch_.headers.size() < 7; packets_ = packets_.subspan(1)) {
      batch_.headers.push_back({packets_.front().source, 0, 0});
      batch_.timestamps.push_back(packets_.front().timestamp);
    }
    return batch_.headers;
  }

  InputStatistics get_statistics() override { return {}; }

 private:
  std::span<const Packet> packets_;
};

class InputResumerTest : public testing::Test {
 protected:
  // Returns the number of new packets. Holds at most 50 packets for comparison.
  Result<std::size_t> send_packets(const std::vector<Packet>& packets,
                                   InputKind kind = InputKind::kFile) {
    const StopFlag stop = false;
    InputResumer resumer(
        {.name = "input", .kind = kind},
        [&]() -> Result<std::unique_ptr<HeaderSource>> {
          return std::make_unique<PacketListSource>(packets);
        },
        stop, 50);
    FeedWriterConfig config;
    TRAFMAT_TRY(resumer.set_aliases(config));
    resumer.start_resuming(session_);
    std::string& cursor = session_.input_cursors.emplace_back();
    for (std::size_t count = 0;;) {
      TRAFMAT_ASSIGN(const auto headers, resumer.read_headers());
      if (headers.empty()) {
        EXPECT_EQ(count + resumer.get_resumed_count(), packets.size());
        return count;
      }
      count += headers.size();
      cursor = resumer.advance_cursor(headers.size());
      EXPECT_LE(cursor.size(), 64U);
    }
  }

  // Records `packets` as release 0.1.0 did, without their timestamps.
  void add_version_1_cursor(const std::vector<Packet>& packets) {
    InputCursor cursor(AnonymizationKey{});
    for (const Packet& packet : packets) {
      cursor.advance_past(std::array{PacketHeader{packet.source, 0, 0}}, {});
    }
    session_.input_cursors.push_back(cursor.compute_position().serialize());
  }

  FeedWriterStatus session_;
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

TEST_F(InputResumerTest, ResumesVersion1CursorEvenIfSomePacketsAreNowDecodedDifferently) {
  std::vector<Packet> earlier = make_packets(0, 300);
  add_version_1_cursor(earlier);
  EXPECT_EQ(send_packets(make_packets(0, 400)).value(), 100U);

  session_ = {};
  earlier[5].source = 0;
  add_version_1_cursor(earlier);
  EXPECT_EQ(send_packets(make_packets(0, 400)).value(), 100U);
}

}  // namespace
}  // namespace trafmat
