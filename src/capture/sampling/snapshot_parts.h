#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace trafmat {

// An exporter snapshot of version 3 is this version byte, the size of `base` in 4 bytes, and both
// parts. A feed stores them separately, because release 0.4.0 reads only `base`, and discards
// `extension` when it replaces that.
struct SnapshotParts {
  static constexpr char kVersion = 3;
  static constexpr std::size_t kHeaderBytes = 5;

  // Any other `snapshot` is only a base. The result refers to its bytes.
  static SnapshotParts split_snapshot(std::string_view snapshot) {
    if (snapshot.size() <= kHeaderBytes || snapshot.front() != kVersion) {
      return {snapshot, {}};
    }
    const std::size_t size = boost::endian::load_big_u32(as_byte_span(snapshot).data() + 1);
    const std::string_view parts = snapshot.substr(kHeaderBytes);
    return size < parts.size() ? SnapshotParts{parts.substr(0, size), parts.substr(size)}
                               : SnapshotParts{snapshot, {}};
  }

  [[nodiscard]] std::string join_parts() const {
    if (extension.empty()) {
      return std::string(base);
    }
    std::string snapshot(kHeaderBytes, kVersion);
    boost::endian::store_big_u32(reinterpret_cast<std::uint8_t*>(&snapshot[1]),
                                 static_cast<std::uint32_t>(base.size()));
    return snapshot.append(base).append(extension);
  }

  std::string_view base;  // A snapshot of version 1 or 2.
  std::string_view extension;
};

}  // namespace trafmat
