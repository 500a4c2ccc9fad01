#pragma once

#include <boost/json/object.hpp>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "common/bytes.h"
#include "matrix/link_sum.h"
#include "query/explore/export_format.h"

// The export formats that consist of a header, one record per link and a footer: all except kGrb
// and kTar.
namespace trafmat {

// Bounds the record of every format.
inline constexpr std::size_t kMaxLinkRecordBytes = 128;

struct EncodedLinks {
  SharedBytes bytes;
  LinkTotals totals;
};

// Calls `output = write_record(output, key, count)` on a char* for each link of the sum of the
// unpacked `layers`, in key order. Each call may write up to `max_record_bytes`.
template <typename RecordWriter>
[[nodiscard]] EncodedLinks encode_links(std::span<const LayerPtr> layers,
                                        std::size_t max_record_bytes, RecordWriter write_record) {
  ByteBuffer buffer(count_stored_links(layers) * max_record_bytes);
  char* const begin = reinterpret_cast<char*>(buffer.data());
  std::size_t size = 0;
  LinkTotals totals;
  // The loop uses local copies, which stores through a char* cannot alias.
  stream_link_sum(layers, LinkOrder::kByKey, [&](const LinkBatch links) {
    totals += compute_link_totals(LinkBatch(links));
    char* output = begin + size;
    for (std::size_t index = 0; index < links.size; ++index) {
      output = write_record(output, links.keys[index], links.counts[index]);
    }
    size = output - begin;
  });
  buffer.truncate(size);
  return {std::move(buffer).share(), totals};
}

// Copies the bytes of `value` to `output` and returns their end.
template <typename T>
char* write_binary(char* output, T value) {
  store_unaligned(output, value);
  return output + sizeof(T);
}

// Adds `totals` to `description`, for the formats that contain it. If that has valid_bytes, the
// records have bytes.
[[nodiscard]] std::string encode_header(ExportFormat format, const LinkTotals& totals,
                                        boost::json::object description);

// `is_first` tells whether the records directly follow the header. `byte_counts` is empty, or has
// an element for each link.
[[nodiscard]] EncodedLinks encode_records(ExportFormat format, std::span<const LayerPtr> layers,
                                          bool is_first,
                                          std::span<const std::uint64_t> byte_counts = {});

[[nodiscard]] std::string encode_footer(ExportFormat format);

}  // namespace trafmat
