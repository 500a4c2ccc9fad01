#include "collector/writer/packed_headers.h"

#include "feed_protocol/raw_frame.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

TEST(PackedHeadersTest, UnpackingRestoresTheOrderOfAllHeaders) {
  const std::vector<PacketHeader> extremes = {
      {0, 0, 0}, {UINT32_MAX, UINT32_MAX, 0}, {1, 2, 255}, {0, 0, 0}, {3, 4, 1}};
  const SharedBytes batch = make_batch({0, 100'000});
  std::vector<PacketHeader> headers(as_header_span(batch).begin(), as_header_span(batch).end());
  headers.insert(headers.end(), extremes.begin(), extremes.end());
  std::vector<PacketHeader> expected = headers;
  for (PacketHeader& header : expected) {
    header = header.status == 0 ? header : PacketHeader{0, 0, header.status};
  }
  Attachments packed = pack_headers(headers);
  EXPECT_TRUE(unpack_headers(packed, expected.size(), nullptr).value() == expected);

  const CryptoPan crypto_pan(AnonymizationKey{{1, 2, 3}});
  std::vector<std::uint64_t> links(packed[0].size() / sizeof(std::uint64_t));
  std::memcpy(links.data(), packed[0].data(), packed[0].size());
  crypto_pan.anonymize_links(links);
  packed[0] = SharedBytes::copy_from(
      {reinterpret_cast<const std::uint8_t*>(links.data()), packed[0].size()});
  EXPECT_TRUE(unpack_headers(packed, expected.size(), &crypto_pan).value() == expected);

  const auto get_error = [&](const Attachments& attachments, std::size_t header_count) {
    return unpack_headers(attachments, header_count, nullptr).error().code;
  };
  EXPECT_EQ(get_error(packed, expected.size() - 1), ErrorCode::kCorrupt);
  EXPECT_EQ(get_error({packed[0].slice(0, 8), packed[1]}, expected.size()), ErrorCode::kCorrupt);
  EXPECT_EQ(get_error({packed[0]}, expected.size()), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace trafmat
