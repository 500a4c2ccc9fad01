#include "client/packed_headers.h"

#include "ingest/ingest_cluster.h"
#include "ingest/raw_frame.h"

namespace trafmat {
namespace {

TEST(PackedHeadersTest, UnpackingRestoresTheOrderOfAllHeaders) {
  const CryptoPan crypto_pan(AnonymizationKey{{1, 2, 3}});
  const std::vector<PacketHeader> extremes = {
      {0, 0, 0}, {UINT32_MAX, UINT32_MAX, 0}, {1, 2, 255}, {0, 0, 0}, {3, 4, 1}};
  const Attachments batches = {
      make_batch({0, 100'000}),
      SharedBytes::copy_from({reinterpret_cast<const std::uint8_t*>(extremes.data()),
                              std::span(extremes).size_bytes()})};
  std::vector<PacketHeader> expected;
  for (const SharedBytes& batch : batches) {
    for (const PacketHeader& header : as_header_span(batch)) {
      expected.push_back(header.status == 0 ? header : PacketHeader{0, 0, header.status});
    }
  }
  const Attachments packed = pack_headers(batches, crypto_pan);
  EXPECT_TRUE(unpack_headers(packed, expected.size(), crypto_pan).value() == expected);

  const auto get_error = [&](const Attachments& attachments, std::size_t header_count) {
    return unpack_headers(attachments, header_count, crypto_pan).error().code;
  };
  EXPECT_EQ(get_error(packed, expected.size() - 1), ErrorCode::kCorrupt);
  EXPECT_EQ(get_error({packed[0].slice(0, 8), packed[1]}, expected.size()), ErrorCode::kCorrupt);
  EXPECT_EQ(get_error({packed[0]}, expected.size()), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace trafmat
