#include "cli/label_input.h"

#include <array>
#include <fstream>

#include "capture/files/decompressor.h"
#include "common/text.h"
#include "query/labels/label_file.h"

namespace trafmat {
namespace {

using Buffer = std::array<char, std::size_t{1} << 16>;

Result<std::string> decompress_text(ByteSpan input, const CompressionFormat& format) {
  const std::unique_ptr<Decompressor> decompressor = format.make_decompressor();
  std::string text;
  std::array<std::uint8_t, sizeof(Buffer)> buffer{};
  while (text.size() <= kMaxLabelFileBytes) {
    TRAFMAT_ASSIGN(const std::size_t size, decompressor->decompress_bytes(input, buffer));
    text.append(as_string_view(std::span(buffer).first(size)));
    if (size == 0 && input.empty()) {
      if (decompressor->is_within_member()) {
        return make_error(ErrorCode::kInvalidArgument, "the {} file is truncated", format.name);
      }
      break;
    }
  }
  return text;
}

}  // namespace

Result<std::string> read_label_file(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  std::string text;
  for (Buffer buffer{}; file && text.size() <= kMaxLabelFileBytes;) {
    text.append(buffer.data(), file.read(buffer.data(), buffer.size()).gcount());
  }
  if (!file.is_open() || file.bad()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read {}: {}", path,
                      std::generic_category().message(errno));
  }
  const CompressionFormat* const format = find_compression_by_signature(as_byte_span(text));
  if (format != nullptr && text.size() <= kMaxLabelFileBytes) {
    TRAFMAT_ASSIGN(text, decompress_text(as_byte_span(text), *format));
  }
  if (text.size() > kMaxLabelFileBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "{} has over {}; convert MRT with bgpdump, and keep one row per prefix", path,
                      format_byte_size(kMaxLabelFileBytes));
  }
  return text;
}

}  // namespace trafmat
