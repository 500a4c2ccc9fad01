#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "query/explore/link_encoding.h"

// Writes the serialized form of a SuiteSparse:GraphBLAS matrix: a header, then the four arrays of
// a 2^32 by 2^32 hypersparse matrix stored by row. The library itself can serialize only a matrix
// that is wholly in memory.
namespace trafmat {

// In storage order.
enum class BlobArray : std::uint8_t { kRowOffsets, kRowIndexes, kColumnIndexes, kValues };
inline constexpr std::array kBlobArrays = {BlobArray::kRowOffsets, BlobArray::kRowIndexes,
                                           BlobArray::kColumnIndexes, BlobArray::kValues};

// The rows of a run of consecutive links.
struct RowSummary {
  std::uint64_t link_count = 0;
  std::uint64_t row_count = 0;
  std::optional<std::uint32_t> first_row;
  std::optional<std::uint32_t> last_row;

  // Extends the run by the one that follows it.
  void append_run(const RowSummary& next);
};

// `layers` must be unpacked, here and below.
[[nodiscard]] RowSummary summarize_rows(std::span<const LayerPtr> layers);

// An uncompressed GrB_UINT64 blob is its header, then for each array the parts of all runs and the
// array's footer. `matrix` summarizes all links, and `preceding` those before `layers`.
[[nodiscard]] std::string encode_blob_header(const RowSummary& matrix);
[[nodiscard]] EncodedLinks encode_array_part(BlobArray array, std::span<const LayerPtr> layers,
                                             const RowSummary& preceding);
[[nodiscard]] std::string encode_array_footer(BlobArray array, const RowSummary& matrix);

// Returns the total size that a header states.
[[nodiscard]] inline std::uint64_t get_blob_size(const std::string& header) {
  return load_unaligned<std::uint64_t>(header.data());
}

// Returns a whole GrB_UINT32 blob, compressed with Zstandard. The sum of `layers` must have fewer
// than 2^27 packets.
[[nodiscard]] std::string encode_compressed_blob(std::span<const LayerPtr> layers);

}  // namespace trafmat
