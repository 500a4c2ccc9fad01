#include "collector/writer/frame_relocation.h"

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

}  // namespace
}  // namespace trafmat
