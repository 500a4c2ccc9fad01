#include "query/explore/graphblas_blob.h"

#include <zstd.h>

#include <cstddef>
#include <utility>

#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::int32_t kNoCompression = -1;
constexpr int kZstdLevel = 1;
constexpr std::int32_t kZstdCompression = 3000 + kZstdLevel;

struct ValueType {
  std::int32_t code;
  std::uint64_t size;
};
constexpr ValueType kUint32 = {7, 4};
constexpr ValueType kUint64 = {9, 8};

// The header also describes a bitmap array, at index 2, which a hypersparse matrix does not have.
constexpr std::array<std::size_t, 4> kHeaderIndexes = {0, 1, 3, 4};

// The stored size of each block follows it.
struct BlobHeader {
  struct ArrayStorage {
    std::int32_t block_count = 0;
    std::int32_t compression = kNoCompression;
  };

  std::uint64_t blob_size = 0;
  std::int32_t type_code = 0;
  std::int32_t library_version = 7'004'000;
  std::uint64_t column_count = std::uint64_t{1} << 32;
  std::uint64_t row_count = std::uint64_t{1} << 32;
  std::uint64_t stored_row_count = 0;
  std::uint64_t nonempty_row_count = 0;
  std::uint64_t value_count = 0;
  std::uint64_t value_size = 0;
  std::array<std::uint64_t, 5> uncompressed_sizes = {};
  // The next three are the library's defaults.
  float hyper_switch = 0.0625F;
  float bitmap_switch = 0.4F;
  std::int32_t sparsity_control = 15;
  std::int32_t layout = 4;  // Hypersparse, by row, with a value per entry.
  std::array<ArrayStorage, 5> storage = {};
};
static_assert(sizeof(BlobHeader) == 160);

using ArraySizes = std::array<std::uint64_t, kBlobArrays.size()>;

template <typename T>
std::string encode_binary(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

ArraySizes get_array_sizes(const RowSummary& matrix, ValueType type) {
  return {8 * (matrix.row_count + 1), 8 * matrix.row_count, 8 * matrix.link_count,
          type.size * matrix.link_count};
}

// Every non-empty array is one block.
std::string encode_header_with_blocks(const RowSummary& matrix, ValueType type,
                                      std::int32_t compression, const ArraySizes& stored_sizes) {
  BlobHeader header{.blob_size = sizeof(BlobHeader),
                    .type_code = type.code,
                    .stored_row_count = matrix.row_count,
                    .nonempty_row_count = matrix.row_count,
                    .value_count = matrix.link_count,
                    .value_size = type.size};
  std::string block_sizes;
  for (std::size_t array = 0; array < stored_sizes.size(); ++array) {
    if (stored_sizes[array] > 0) {
      header.uncompressed_sizes[kHeaderIndexes[array]] = get_array_sizes(matrix, type)[array];
      header.storage[kHeaderIndexes[array]] = {1, compression};
      header.blob_size += sizeof(std::uint64_t) + stored_sizes[array];
      block_sizes += encode_binary(stored_sizes[array]);
    }
  }
  return encode_binary(header) + block_sizes;
}

// Writes `get_value(row, link offset)` for the first link of each row that starts in `layers`.
template <typename Function>
EncodedLinks encode_row_starts(std::span<const LayerPtr> layers, const RowSummary& preceding,
                               Function get_value) {
  std::uint64_t last_row = preceding.last_row ? *preceding.last_row : UINT64_MAX;
  std::uint64_t link_offset = preceding.link_count;
  return encode_links(layers, 8, [&](char* output, LinkKey key, std::uint64_t /*count*/) {
    const std::uint64_t row = get_source(key);
    char* const end = write_binary<std::uint64_t>(output, get_value(row, link_offset++));
    return std::exchange(last_row, row) == row ? output : end;
  });
}

template <typename Value>
EncodedLinks encode_typed_part(BlobArray array, std::span<const LayerPtr> layers,
                               const RowSummary& preceding) {
  switch (array) {
    case BlobArray::kRowOffsets:
      return encode_row_starts(layers, preceding, [](auto /*row*/, auto offset) { return offset; });
    case BlobArray::kRowIndexes:
      return encode_row_starts(layers, preceding, [](auto row, auto /*offset*/) { return row; });
    case BlobArray::kColumnIndexes:
      return encode_links(layers, 8, [](char* output, LinkKey key, std::uint64_t /*count*/) {
        return write_binary<std::uint64_t>(output, get_destination(key));
      });
    default:
      return encode_links(layers, sizeof(Value), [](char* output, LinkKey, std::uint64_t count) {
        return write_binary<Value>(output, count);
      });
  }
}

std::string compress_block(std::string_view block) {
  std::string output(ZSTD_compressBound(block.size()), '\0');
  const std::size_t size =
      ZSTD_compress(output.data(), output.size(), block.data(), block.size(), kZstdLevel);
  TRAFMAT_CHECK(ZSTD_isError(size) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

}  // namespace

void RowSummary::append_run(const RowSummary& next) {
  if (next.link_count > 0) {
    link_count += next.link_count;
    row_count += next.row_count - (last_row == next.first_row ? 1 : 0);
    first_row = first_row ? first_row : next.first_row;
    last_row = next.last_row;
  }
}

RowSummary summarize_rows(std::span<const LayerPtr> layers) {
  RowSummary summary;
  stream_link_sum(layers, LinkOrder::kByKey, [&](const LinkBatch& links) {
    std::uint64_t row_count = 1;
    for (std::size_t index = 1; index < links.size; ++index) {
      row_count += get_source(links.keys[index]) != get_source(links.keys[index - 1]) ? 1 : 0;
    }
    summary.append_run(
        {links.size, row_count, get_source(links.keys[0]), get_source(links.keys[links.size - 1])});
  });
  return summary;
}

std::string encode_blob_header(const RowSummary& matrix) {
  return encode_header_with_blocks(matrix, kUint64, kNoCompression,
                                   get_array_sizes(matrix, kUint64));
}

EncodedLinks encode_array_part(BlobArray array, std::span<const LayerPtr> layers,
                               const RowSummary& preceding) {
  return encode_typed_part<std::uint64_t>(array, layers, preceding);
}

std::string encode_array_footer(BlobArray array, const RowSummary& matrix) {
  return array == BlobArray::kRowOffsets ? encode_binary(matrix.link_count) : "";
}

std::string encode_compressed_blob(std::span<const LayerPtr> layers) {
  const RowSummary matrix = summarize_rows(layers);
  // The library rejects an empty matrix whose row offsets are compressed.
  const bool is_compressed = matrix.link_count > 0;
  std::string blocks;
  ArraySizes stored_sizes{};
  for (const BlobArray array : kBlobArrays) {
    const EncodedLinks part = encode_typed_part<std::uint32_t>(array, layers, {});
    std::string block =
        std::string(as_string_view(part.bytes.span())) + encode_array_footer(array, matrix);
    if (is_compressed) {
      block = compress_block(block);
    }
    stored_sizes[static_cast<std::size_t>(array)] = block.size();
    blocks += block;
  }
  const std::int32_t compression = is_compressed ? kZstdCompression : kNoCompression;
  return encode_header_with_blocks(matrix, kUint32, compression, stored_sizes) + blocks;
}

}  // namespace trafmat
