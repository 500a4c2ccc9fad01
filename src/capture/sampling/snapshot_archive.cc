#include "capture/sampling/snapshot_archive.h"

#include <zstd.h>

#include "common/check.h"

namespace trafmat {
namespace {

// Far above the extension of a snapshot that a feed can store.
constexpr std::size_t kMaxExtensionBytes = std::size_t{64} << 20;

// Returns nullopt if `extension` is malformed.
std::optional<std::string> decompress_extension(std::string_view extension) {
  const std::size_t size = ZSTD_getFrameContentSize(extension.data(), extension.size());
  if (size > kMaxExtensionBytes) {
    return std::nullopt;
  }
  std::string bytes(size, '\0');
  return ZSTD_decompress(bytes.data(), size, extension.data(), extension.size()) == size
             ? std::optional(std::move(bytes))
             : std::nullopt;
}

}  // namespace

// Most fields of the extension have their default value in most exporters.
std::string SnapshotWriter::join_parts() const {
  std::string extension(ZSTD_compressBound(other_bytes_.size()), '\0');
  const std::size_t size = ZSTD_compress(extension.data(), extension.size(), other_bytes_.data(),
                                         other_bytes_.size(), 1);
  TRAFMAT_CHECK(ZSTD_isError(size) == 0);
  return SnapshotParts{bytes_, {extension.data(), size}}.join_parts();
}

SnapshotReader::SnapshotReader(const SnapshotParts& parts)
    : extension_(decompress_extension(parts.extension)),
      reader_(as_byte_span(parts.base)),
      other_reader_(extension_ ? as_byte_span(*extension_) : ByteSpan{}),
      is_valid_(extension_ || parts.extension.empty()) {}

}  // namespace trafmat
