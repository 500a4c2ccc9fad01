#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "capture/byte_source.h"
#include "capture/gzip_source.h"
#include "capture/header_source.h"

namespace trafmat {

enum class InputFormat : std::uint8_t {
  kHdr,
  kPcap,   // pcap or pcapng.
  kSflow,  // sFlow datagrams: in a pcap or pcapng capture, or from a UDP socket.
};

// Decodes `bytes`, which may be compressed with gzip. Blocks until the first bytes arrive. A .hdr
// stream can begin like gzip data, so a `file_name` that ends in ".hdr" or ".gz" decides for it.
Result<std::unique_ptr<HeaderSource>> open_stream_source(
    std::unique_ptr<ByteSource> bytes, InputFormat format, std::string_view file_name = {},
    std::optional<MemberBuffering> buffering = {});

// If open_stream_source() would decompress `bytes`, reads them to the end to verify the checksums.
Status verify_stream_checksums(std::unique_ptr<ByteSource> bytes, InputFormat format,
                               std::string_view file_name);

}  // namespace trafmat
