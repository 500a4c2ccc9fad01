#include "collector/writer/frame_relocation.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "block/frame/frame_builder.h"
#include "feed_protocol/raw_frame.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kWindowSize = get_window_size(kMinLevel);

using LinkBalances = std::map<LinkKey, std::int64_t>;

std::vector<LinkKey> list_valid_links(HeaderSpan headers) {
  std::vector<LinkKey> links;
  for (const PacketHeader& header : headers) {
    if (header.status == 0) {
      links.push_back(make_link_key(header.source, header.destination));
    }
  }
  return links;
}

TEST(FrameRelocationTest, EachSliceStaysInOneWindowAndEveryPacketIsKeptOrLost) {
  const FrameBuilder builder(AnonymizationKey{{1, 2, 3}});
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::uint64_t stored_offset = random() % kWindowSize;
    std::uint64_t offset = seed == 0 ? stored_offset + kWindowSize : random() % kWindowSize;
    std::uint64_t lost_count = 0;
    for (std::uint64_t frame_index = 0; frame_index < 4; ++frame_index) {
      const SharedBytes batch = make_batch({0, 1 + (random() % (2 * kWindowSize))}, frame_index);
      const HeaderSpan stored = as_header_span(batch);
      const std::vector<LinkKey> stored_links = list_valid_links(stored);
      wire::GroupDescriptor descriptor;
      descriptor.mutable_position()->set_valid_offset(stored_offset);
      descriptor.set_header_count(stored.size());
      descriptor.set_valid_count(stored_links.size());
      const auto slices = relocate_descriptor(offset, descriptor);
      const SharedBytes frame = builder.build_frame({stored_offset, stored_offset}, {&stored, 1});
      const auto headers = expand_frame({frame}, slices, builder.get_crypto_pan()).value().headers;
      const std::vector<LinkKey> links = list_valid_links(headers);
      ASSERT_EQ(headers.size(), descriptor.header_count());
      ASSERT_EQ(links.size(), descriptor.valid_count());

      std::size_t link_index = 0;
      for (const RelocatedSlice& slice : slices) {
        EXPECT_EQ(offset / kWindowSize, (offset + slice.kept_count - 1) / kWindowSize);
        LinkBalances balances;
        for (std::uint64_t index = slice.valid.begin; index < slice.valid.end; ++index) {
          ++balances[stored_links.at(index - stored_offset)];
        }
        for (std::uint64_t index = 0; index < slice.kept_count; ++index) {
          ASSERT_GE(--balances[links.at(link_index++)], 0);
        }
        offset += slice.kept_count;
      }
      std::uint64_t stated_count = 0;
      for (const wire::LossEvent& event : descriptor.annotations().losses()) {
        stated_count += event.packet_count();
      }
      EXPECT_EQ(headers.size() + stated_count, stored.size());
      lost_count += stated_count;
      stored_offset += stored_links.size();
    }
    EXPECT_LT(lost_count, seed == 0 ? 1 : kWindowSize);
  }
}

// Returns the packets and the bytes of each source in a frame of two links with 10 packets each,
// after its relocation to the last `kept_count` offsets of a window.
std::map<std::uint32_t, std::pair<int, int>> relocate_two_links(std::uint64_t kept_count) {
  const FrameBuilder builder(AnonymizationKey{{1, 2, 3}});
  std::vector<PacketHeader> headers;
  std::vector<PacketDetails> details;
  for (std::uint32_t index = 0; index < 20; ++index) {
    headers.push_back({1 + (index % 2), 9, 0});
    details.push_back({index < 2 ? 1005U : 100U, Service::from_ports(17, 53, 80)});
  }
  const HeaderSpan batch = headers;
  const DetailSpan batch_details = details;
  wire::GroupDescriptor descriptor;
  descriptor.set_header_count(headers.size());
  descriptor.set_valid_count(headers.size());
  const auto slices = relocate_descriptor(kWindowSize - kept_count, descriptor);
  const HeaderBatch expanded =
      expand_frame(builder.build_frame({}, {&batch, 1}, nullptr, 0, {&batch_details, 1}), slices,
                   builder.get_crypto_pan())
          .value();
  std::map<std::uint32_t, std::pair<int, int>> totals;
  for (std::size_t index = 0; index < expanded.headers.size(); ++index) {
    auto& [packet_count, byte_count] = totals[std::uint32_t{expanded.headers[index].source}];
    ++packet_count;
    byte_count += static_cast<int>(expanded.details.at(index).length);
    EXPECT_EQ(expanded.details[index].service.get_key(), expanded.details[index].length != 0
                                                             ? details[0].service.get_key()
                                                             : kUnrecordedService);
  }
  return totals;
}

TEST(FrameRelocationTest, OnlyTheLinkThatIsDividedHasNoLengths) {
  using testing::Pair;
  const auto is_whole_link = Pair(testing::_, Pair(10, 1905));
  EXPECT_THAT(relocate_two_links(20), testing::ElementsAre(is_whole_link, is_whole_link));
  EXPECT_THAT(relocate_two_links(10), testing::ElementsAre(is_whole_link));
  EXPECT_THAT(relocate_two_links(14),
              testing::UnorderedElementsAre(is_whole_link, Pair(testing::_, Pair(4, 0))));
}

TEST(FrameRelocationTest, SkippedPacketsStayInTheirSlices) {
  const FrameBuilder builder(AnonymizationKey{{1, 2, 3}});
  const std::vector<PacketHeader> headers = {{0, 0, 4}, {1, 9, 0}, {0, 0, 2}, {1, 9, 0}};
  const HeaderSpan batch = headers;
  wire::GroupDescriptor descriptor;
  descriptor.mutable_position()->set_valid_offset(kWindowSize - 1);
  descriptor.set_header_count(4);
  descriptor.set_valid_count(2);
  const SharedBytes frame = builder.build_frame({kWindowSize, kWindowSize - 1}, {&batch, 1});
  const auto slices = relocate_descriptor(kWindowSize - 1, descriptor);
  EXPECT_EQ(expand_frame({frame}, slices, builder.get_crypto_pan()).value().headers, headers);
}

}  // namespace
}  // namespace trafmat
