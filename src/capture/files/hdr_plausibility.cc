#include "capture/files/hdr_plausibility.h"

#include <algorithm>
#include <array>
#include <set>
#include <string_view>

#include "capture/files/decompressor.h"
#include "capture/files/erf_record.h"
#include "capture/files/hdrx_record.h"
#include "capture/status_counts.h"

namespace trafmat {
namespace {

std::span<const PacketHeader> get_probed_headers(ByteSpan bytes) {
  return {reinterpret_cast<const PacketHeader*>(bytes.data()),
          std::min(bytes.size(), kProbeBytes) / sizeof(PacketHeader)};
}

std::uint64_t count_undefined_statuses(ByteSpan bytes) {
  StatusCounts counts{};
  add_status_counts(get_probed_headers(bytes), counts);
  return counts.back();
}

bool has_many_undefined_statuses(ByteSpan bytes) {
  const std::size_t header_count = get_probed_headers(bytes).size();
  return header_count >= 2 && 3 * count_undefined_statuses(bytes) >= header_count;
}

bool has_capture_signature(ByteSpan bytes) {
  static constexpr auto kSignatures = std::to_array<std::string_view>({
      "\xA1\xB2\xC3\xD4", "\xD4\xC3\xB2\xA1", "\xA1\xB2\x3C\x4D", "\x4D\x3C\xB2\xA1",  // pcap
      "\n\r\r\n",                                                                      // pcapng
  });
  return std::ranges::count(kSignatures, as_string_view(bytes).substr(0, 4)) != 0;
}

// Returns whether `bytes` also has the fields that follow a capture's signature: the version of
// pcap or the byte-order magic of pcapng. ERF has only its chain of records.
bool has_capture_structure(ByteSpan bytes) {
  using std::string_view_literals::operator""sv;
  constexpr int kErfRecordCount = 8;
  if (!has_capture_signature(bytes) || bytes.size() < 12) {
    return begins_with_erf_records(bytes, kErfRecordCount);
  }
  const std::string_view version = as_string_view(bytes).substr(4, 4);
  const std::string_view magic = as_string_view(bytes).substr(8, 4);
  return bytes[0] == '\n' ? magic == "\x1A\x2B\x3C\x4D" || magic == "\x4D\x3C\x2B\x1A"
                          : version == "\0\2\0\4"sv || version == "\2\0\4\0"sv;
}

// Of formats that are not supported: legacy LZ4, LZMA, a skippable frame, zip and 7z.
bool has_unsupported_signature(ByteSpan bytes) {
  using std::string_view_literals::operator""sv;
  const std::string_view text = as_string_view(bytes);
  return (text.size() >= 4 && bytes[0] >> 4 == 5 && text.substr(1, 3) == "\x2A\x4D\x18") ||
         std::ranges::any_of(
             std::array{"\x02\x21\x4C\x18"sv, "\x5D\0\0"sv, "PK\3\4"sv, "7z\xBC\xAF"sv},
             [&](std::string_view signature) { return text.starts_with(signature); });
}

constexpr std::size_t kTarMagicOffset = 257;
constexpr std::string_view kTarMagic = "ustar";

// The first header of a tar archive has a magic, and an octal mode that gives an undefined status.
bool is_tar_archive(ByteSpan bytes) {
  return bytes.size() > kTarMagicOffset &&
         as_string_view(bytes).substr(kTarMagicOffset).starts_with(kTarMagic) &&
         count_undefined_statuses(bytes) != 0;
}

// Returns whether `bytes` ends before the magic of a tar header, and is consistent with its first
// fields: a name that is padded with zeros, and an octal mode.
bool is_incomplete_tar_header(ByteSpan bytes) {
  constexpr std::size_t kNameBytes = 100;
  const std::string_view field = as_string_view(bytes).substr(0, kNameBytes);
  const ByteSpan name = as_byte_span(field.substr(0, field.find('\0')));
  // A third of all address pairs have no control character, so a name that short must be ASCII.
  const std::uint8_t max_character = name.size() < sizeof(PacketHeader) ? '~' : UINT8_MAX;
  return bytes.size() < kTarMagicOffset + kTarMagic.size() && !name.empty() &&
         std::ranges::min(name) >= ' ' && std::ranges::max(name) <= max_character &&
         field.find_first_not_of('\0', name.size()) == std::string_view::npos &&
         (bytes.size() <= kNameBytes || bytes[kNameBytes] == '0' || bytes[kNameBytes] == ' ');
}

// Tells corrupt compressed data from a .hdr stream that begins with the signature. That of gzip is
// short, so its other header fields must also have values that RFC 1952 defines.
bool resembles_compressed_data(ByteSpan bytes, const CompressionFormat& format) {
  if (!has_many_undefined_statuses(bytes)) {
    return false;
  }
  const bool has_known_flags = bytes[3] < 32 && (bytes[8] == 0 || bytes[8] == 2 || bytes[8] == 4);
  const bool has_known_system = bytes[9] < 20 || bytes[9] == 255;
  return format.name != "gzip" || (has_known_flags && has_known_system);
}

// Compressors store incompressible input verbatim, so all its statuses can be defined. Headers
// do not form a complete file by chance. The work is at most proportional to the size of `bytes`.
bool is_complete_compressed_file(ByteSpan bytes, const CompressionFormat& format) {
  const std::size_t max_output_bytes = 2 * bytes.size() + kProbeBytes;
  const std::unique_ptr<Decompressor> decompressor = format.make_decompressor();
  std::array<std::uint8_t, kProbeBytes> output{};
  for (std::size_t output_bytes = 0; output_bytes <= max_output_bytes;) {
    const Result<std::size_t> count = decompressor->decompress_bytes(bytes, output);
    if (!count.ok() || (*count == 0 && decompressor->is_within_member())) {
      return false;
    }
    output_bytes += *count;
    if (!decompressor->is_within_member() && bytes.size() < sizeof(PacketHeader)) {
      return output_bytes > 0;
    }
  }
  return false;
}

}  // namespace

bool is_shredded_content(ByteSpan bytes) {
  constexpr std::size_t kMinRecordCount = 4;
  constexpr std::size_t kMaxPlausibleStatusCount = 64;
  constexpr std::size_t kPatternBytes = 3;
  const std::span<const PacketHeader> headers = get_probed_headers(bytes);
  if (headers.size() < kMinRecordCount) {
    return false;
  }
  std::set<std::uint8_t> undefined_statuses;
  for (const PacketHeader& header : headers) {
    if (header.status >= static_cast<std::uint8_t>(HeaderStatus::kOther)) {
      undefined_statuses.insert(header.status);
    }
  }
  // Some passes invert the first bit of each sector.
  const auto has_same_low_bits = [](std::uint8_t left, std::uint8_t right) {
    return ((left ^ right) & 0x7F) == 0;
  };
  return undefined_statuses.size() > std::min(headers.size() / 2, kMaxPlausibleStatusCount) ||
         std::ranges::equal(bytes.subspan(kPatternBytes), bytes.first(bytes.size() - kPatternBytes),
                            has_same_low_bits);
}

bool has_foreign_signature(ByteSpan bytes) {
  return has_capture_signature(bytes) || find_compression_by_signature(bytes) != nullptr;
}

bool needs_longer_probe(ByteSpan bytes) {
  return bytes.size() < kProbeBytes &&
         (has_foreign_signature(bytes) || has_unsupported_signature(bytes) ||
          is_incomplete_tar_header(bytes));
}

bool is_compressed_content(ByteSpan bytes) {
  const CompressionFormat* format = find_compression_by_signature(bytes);
  if (format == nullptr) {
    return false;
  }
  const std::unique_ptr<Decompressor> decompressor = format->make_decompressor();
  std::array<std::uint8_t, kProbeBytes> output{};
  bool has_output = false;
  for (ByteSpan probe = bytes.first(std::min(bytes.size(), kProbeBytes)); !probe.empty();) {
    const Result<std::size_t> count = decompressor->decompress_bytes(probe, output);
    if (!count.ok()) {
      return resembles_compressed_data(bytes, *format);
    }
    if (!decompressor->is_within_member()) {
      return true;
    }
    has_output |= *count != 0;
  }
  return has_output || resembles_compressed_data(bytes, *format);
}

Status check_hdr_content(ByteSpan bytes, bool has_compression_suffix) {
  if (is_tar_archive(bytes) ||
      (has_unsupported_signature(bytes) && has_many_undefined_statuses(bytes)) ||
      (has_compression_suffix && count_undefined_statuses(bytes) != 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "not a .hdr stream but an archive, or compressed data that is corrupt or of "
                      "an unsupported format");
  }
  if (resembles_hdrx(bytes.first(std::min(bytes.size(), kProbeBytes))) &&
      count_undefined_statuses(bytes) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "not a .hdr stream but one of format hdrx");
  }
  const CompressionFormat* format = find_compression_by_signature(bytes);
  const bool has_foreign_content = has_foreign_signature(bytes) &&
                                   has_many_undefined_statuses(bytes) &&
                                   (format == nullptr || resembles_compressed_data(bytes, *format));
  // Most bytes of a capture can be zero, which is a defined status. One undefined status is still
  // required, because packets on the wire can imitate any structure but cannot cause that.
  if (has_foreign_content ||
      (has_capture_structure(bytes) && count_undefined_statuses(bytes) != 0) ||
      (format != nullptr && is_complete_compressed_file(bytes, *format))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "not a .hdr stream but a capture or compressed data");
  }
  return {};
}

}  // namespace trafmat
