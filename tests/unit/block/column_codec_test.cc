#include "block/codec/column_codec.h"

#include <gmock/gmock.h>

#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

using Values = std::vector<std::uint32_t>;
using Bytes = std::vector<std::uint8_t>;

Bytes encode_values(Values values, std::uint32_t padding_value = 0) {
  const std::size_t size = values.size();
  values.resize(size + kColumnPadding, padding_value);
  ByteWriter writer;
  encode_column({values.data(), size}, writer);
  return {writer.get_bytes().begin(), writer.get_bytes().end()};
}

Result<Values> decode_values(Bytes bytes, std::size_t size) {
  bytes.resize(bytes.size() + kStreamPadding);
  ByteReader reader = *ByteReader::open_padded(bytes);
  Values values(size + kColumnPadding);
  TRAFMAT_TRY(decode_column(reader, {values.data(), size}));
  TRAFMAT_TRY(reader.expect_end());
  values.resize(size);
  return values;
}

using ColumnCodecTest = SimdTargetTest;

TEST_P(ColumnCodecTest, RoundTripPreservesValuesAndIgnoresPadding) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    Values values(iteration == 0 ? kMaxColumnSize : random() % (1U << iteration % 14));
    const std::uint32_t min_shift = random() % 33;
    const std::uint32_t shift_range = 1 + random() % 40;
    for (std::uint32_t& value : values) {
      const std::uint64_t shift = random() % 3000 == 0 ? 0 : min_shift + random() % shift_range;
      value = shift < 32 ? random() >> shift : 0;
    }
    const Bytes bytes = encode_values(values);
    ASSERT_EQ(*decode_values(bytes, values.size()), values) << "iteration=" << iteration;
    ASSERT_EQ(encode_values(values, UINT32_MAX), bytes) << "iteration=" << iteration;
  }
}

TEST_P(ColumnCodecTest, DecodesTheDocumentedExample) {
  EXPECT_EQ(*decode_values({0x80, 0x0A, 0x09, 0x00, 0x2B, 0x02}, 4), (Values{0, 1, 0, 300}));
}

TEST_P(ColumnCodecTest, OneOutlierDoesNotWidenTheOtherValues) {
  Values values(4096);
  EXPECT_EQ(encode_values(values).size(), 1U);
  values[7] = UINT32_MAX;
  EXPECT_LT(encode_values(values).size(), values.size() / 7);
}

TEST_P(ColumnCodecTest, RefusesMalformedTiers) {
  const auto get_message = [](const Bytes& bytes) {
    return decode_values(bytes, 8).error().message;
  };
  EXPECT_THAT(get_message({33}), testing::HasSubstr("width=33"));
  EXPECT_THAT(get_message({0x80 | 32}), testing::HasSubstr("width=32"));
  EXPECT_THAT(get_message({8, 1, 2, 3}), testing::HasSubstr("truncated"));
  EXPECT_THAT(get_message(Bytes(40, 0x81)), testing::HasSubstr("more than 8 tiers"));
}

INSTANTIATE_FOR_SIMD_TARGETS(ColumnCodecTest);

}  // namespace
}  // namespace trafmat
