#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "capture/decoding/decode_options.h"
#include "capture/record_source.h"

namespace trafmat {

// A copy of a RecordBatch, without the bytes that neither keys nor decoding need. A plain IPv4
// packet takes 24 bytes, and a header 9, or 18 with details. It includes real addresses.
class RecordBuffer {
 public:
  RecordBuffer() = default;
  // The copy gives the same keys as `batch` and, with `format` and `options`, the same headers.
  RecordBuffer(const RecordBatch& batch, InputFormat format, const DecodeOptions& options);

  // `bytes` is a result of get_bytes(). Returns kCorrupt if it is malformed.
  static Result<RecordBuffer> parse_bytes(std::string bytes);
  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }

  // The result refers to this object and to `packets`, whose content it replaces.
  [[nodiscard]] RecordBatch expand_records(std::vector<CapturedPacket>& packets) const {
    return expand_bytes(bytes_, packets);
  }
  // The same for a copy of get_bytes().
  [[nodiscard]] static RecordBatch expand_bytes(std::string_view bytes,
                                                std::vector<CapturedPacket>& packets);

 private:
  std::string bytes_;
};

}  // namespace trafmat
