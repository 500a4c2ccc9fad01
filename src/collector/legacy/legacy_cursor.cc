#include "collector/legacy/legacy_cursor.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "common/bytes.h"

// All integers are little-endian. Every version begins with its number as one byte, and ends with
// the prefix digests. Between them:
//   Version 1: an 8-byte header count and a 16-byte digest.
//   Version 2: a 7-byte header count, an 8-byte digest, the first and the last timestamp, and 8
//     unused bytes.
//   Version 3: the fields of version 1, then those that parse_version_3() reads.
namespace trafmat {
namespace {

struct StoredOrigin {
  std::array<std::uint32_t, 2> unused_ids;
  std::uint32_t directory_id;
  std::uint32_t unused_id;
  std::int64_t listing_change_time;
  std::uint64_t unused_digest;
  CaptureTime earlier_max_time;
};

struct StoredLoss {
  std::uint64_t packet_count;
  std::uint64_t unknown_loss_count;
};

struct StoredProfile {
  CaptureTime first_time;
  CaptureTime last_time;
  std::array<std::array<CaptureTime, 2>, 4> ranges;
  std::array<std::uint8_t, 88> unused_bytes;
};

struct StoredDecodingStep {
  std::uint64_t header_end;
  std::uint32_t mtu;
  std::uint32_t decapsulates;
};

// The beginning of the cursor of sFlow or IPFIX.
struct StoredSamples {
  std::uint64_t record_count;
  std::uint64_t unused_first_digest;
  std::uint64_t record_digest;
  CaptureTime first_time;
  CaptureTime last_time;
  StoredLoss open_loss;
  std::uint64_t held_count;
  std::uint64_t unused_backlog_digest;
  StoredLoss next_loss;
};

static_assert(sizeof(StoredOrigin) == 40 && sizeof(StoredProfile) == 168 &&
              sizeof(StoredDecodingStep) == 16 && sizeof(StoredSamples) == 88);

// Reads zeros beyond the end.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : bytes_(bytes) {}

  std::string_view read_bytes(std::size_t size) {
    is_overrun_ |= size > bytes_.size();
    const std::string_view field = bytes_.substr(0, size);
    bytes_.remove_prefix(field.size());
    return field;
  }

  template <typename T>
  T read_field(std::size_t size = sizeof(T)) {
    T field{};
    read_bytes(size).copy(reinterpret_cast<char*>(&field), size);
    return field;
  }

  [[nodiscard]] bool is_at_end() const { return bytes_.empty(); }
  [[nodiscard]] bool is_overrun() const { return is_overrun_; }

 private:
  std::string_view bytes_;
  bool is_overrun_ = false;
};

void parse_samples(std::string_view bytes, ParsedCursor& parsed) {
  const auto samples = FieldReader(bytes).read_field<StoredSamples>();
  parsed.cursor.set_record_count(samples.record_count);
  parsed.cursor.set_record_digest(samples.record_digest);
  parsed.cursor.set_first_record_time(samples.first_time);
  if (samples.first_time != 0 && parsed.cursor.header_count() != 0) {
    const auto [begin, end] = std::minmax(samples.first_time, samples.last_time);
    parsed.ranges.add_range({begin, end});
  }
  parsed.has_unstated_loss =
      (samples.held_count | samples.open_loss.packet_count | samples.open_loss.unknown_loss_count |
       samples.next_loss.packet_count | samples.next_loss.unknown_loss_count) != 0;
}

void parse_version_3(FieldReader& reader, ParsedCursor& parsed) {
  constexpr std::uint8_t kTimestampsFlag = 1;
  wire::LegacyCursor& cursor = parsed.cursor;
  const auto flags = reader.read_field<std::uint8_t>();
  const auto origin = reader.read_field<StoredOrigin>();
  cursor.set_directory_id(origin.directory_id);
  cursor.set_listing_change_time(origin.listing_change_time);
  parsed.earlier_max_time = origin.earlier_max_time;
  reader.read_bytes(1 + sizeof(StoredLoss));
  const auto trailing_loss = reader.read_field<StoredLoss>();
  cursor.set_trailing_lost_packet_count(trailing_loss.packet_count);
  if ((flags & kTimestampsFlag) != 0) {
    const auto profile = reader.read_field<StoredProfile>();
    cursor.set_first_time(profile.first_time);
    for (const auto& [begin, end] : profile.ranges) {
      if (begin <= end) {
        parsed.ranges.add_range({begin, end});
      }
    }
  }
  for (auto count = reader.read_field<std::uint8_t>(); count > 0; --count) {
    const auto stored = reader.read_field<StoredDecodingStep>();
    wire::LegacyCursor::DecodingStep& step = *cursor.add_decoding_steps();
    step.set_header_end(stored.header_end);
    step.set_mtu(stored.mtu);
    step.set_decapsulates(stored.decapsulates != 0);
  }
  parse_samples(reader.read_bytes(reader.read_field<std::uint16_t>()), parsed);
}

}  // namespace

std::optional<ParsedCursor> parse_legacy_cursor(const wire::InputProgress& input) {
  FieldReader reader(input.cursor());
  const auto version = reader.read_field<std::uint8_t>();
  if (version < 1 || version > 3) {
    return std::nullopt;
  }
  ParsedCursor parsed;
  wire::LegacyCursor& cursor = parsed.cursor;
  cursor.set_version(version);
  *cursor.mutable_aliases() = input.aliases();
  cursor.set_header_count(reader.read_field<std::uint64_t>(version == 2 ? 7 : 8));
  cursor.set_digest(std::string(reader.read_bytes(version == 2 ? 8 : 16)));
  if (version == 2) {
    const auto times = reader.read_field<std::array<CaptureTime, 3>>();
    cursor.set_first_time(times[0]);
    parsed.ranges.add_range({std::min(times[0], times[1]), std::max(times[0], times[1])});
  } else if (version == 3) {
    parse_version_3(reader, parsed);
  }
  while (!reader.is_at_end()) {
    cursor.add_prefix_digests(reader.read_field<std::uint32_t>());
  }
  return reader.is_overrun() ? std::nullopt : std::optional(std::move(parsed));
}

}  // namespace trafmat
