#include "storage/parts/manifest.h"

#include <xxh_x86dispatch.h>

#include <numeric>

#include "block/codec/byte_stream.h"
#include "block/frame/parity.h"
#include "common/tile_runs.h"
#include "protocol/conversions.h"
#include "protocol/part.pb.h"

namespace trafmat {
namespace {

// The first byte of a payload. A frame begins with its version, which is smaller.
constexpr std::uint8_t kManifestRecordVersion = 0x81;

struct RecordSections {
  ByteSpan tables;
  ByteSpan manifest;
};

Result<RecordSections> split_record(ByteSpan payload) {
  ByteReader reader(payload);
  RecordSections sections;
  TRAFMAT_TRY(reader.expect_version("manifest record", kManifestRecordVersion));
  TRAFMAT_ASSIGN(sections.tables, reader.read_section());
  TRAFMAT_ASSIGN(sections.manifest, reader.read_section());
  TRAFMAT_TRY(reader.expect_end());
  return sections;
}

Result<Manifest> decode_manifest(ByteSpan payload) {
  TRAFMAT_ASSIGN(const RecordSections sections, split_record(payload));
  wire::PartManifest message;
  const bool is_parsed =
      message.ParseFromArray(sections.manifest.data(), static_cast<int>(sections.manifest.size()));
  Manifest manifest{
      .feed = message.feed(),
      .valid = from_wire(message.valid()),
      .attempt = message.attempt(),
      .grouping = {static_cast<std::uint32_t>(message.tiles_size()), message.group_count()}};
  const int part_count = message.nodes_size();
  if (!is_parsed || manifest.valid.begin >= manifest.valid.end || !manifest.grouping.is_valid() ||
      manifest.grouping.get_part_count() != static_cast<std::uint32_t>(part_count) ||
      message.byte_counts_size() != part_count || message.checksums_size() != part_count) {
    return make_error(ErrorCode::kCorrupt, "manifest with part_count={} is malformed", part_count);
  }
  manifest.parts.resize(part_count);
  for (int index = 0; index < part_count; ++index) {
    ManifestEntry& part = manifest.parts[index];
    part.node = message.nodes(index);
    part.byte_count = message.byte_counts(index);
    part.checksum = message.checksums(index);
    if (index < message.tiles_size()) {
      TRAFMAT_ASSIGN(part.tiles, decode_tile_runs(message.tiles(index)));
    }
  }
  return manifest;
}

Result<FrameView> decode_tables(ByteSpan payload) {
  if (!is_manifest_record(payload)) {
    return FrameView::parse(payload);
  }
  TRAFMAT_ASSIGN(const RecordSections sections, split_record(payload));
  return FrameView::parse(sections.tables);
}

template <typename T>
Result<T> report_as_corrupt(Result<T> result) {
  if (!result.ok()) {
    return Error{ErrorCode::kCorrupt, result.error().message};
  }
  return result;
}

}  // namespace

bool PartGrouping::is_valid() const {
  return group_count > 0 && group_count <= data_part_count && data_part_count <= kMaxNodeCount &&
         data_part_count <= group_count * kMaxGroupDataPartCount;
}

std::uint32_t PartGrouping::get_part_count() const {
  return data_part_count + (group_count * kParityPartCount);
}

std::uint32_t PartGrouping::get_group(std::uint32_t index) const {
  return is_parity(index) ? (index - data_part_count) / kParityPartCount : index % group_count;
}

std::vector<std::uint32_t> PartGrouping::list_members(std::uint32_t group) const {
  std::vector<std::uint32_t> members;
  for (std::uint32_t index = group; index < data_part_count; index += group_count) {
    members.push_back(index);
  }
  for (std::uint32_t offset = 0; offset < kParityPartCount; ++offset) {
    members.push_back(data_part_count + (group * kParityPartCount) + offset);
  }
  return members;
}

std::uint64_t Manifest::count_data_bytes() const {
  return std::accumulate(
      parts.begin(), parts.begin() + grouping.data_part_count, std::uint64_t{0},
      [](std::uint64_t sum, const ManifestEntry& part) { return sum + part.byte_count; });
}

std::uint64_t compute_part_checksum(ByteSpan part) { return XXH3_64bits(part.data(), part.size()); }

SharedBytes encode_manifest_record(const Manifest& manifest, ByteSpan tables) {
  wire::PartManifest message;
  message.set_feed(manifest.feed);
  *message.mutable_valid() = to_wire(manifest.valid);
  message.set_attempt(manifest.attempt);
  message.set_group_count(manifest.grouping.group_count);
  for (const ManifestEntry& part : manifest.parts) {
    if (!manifest.grouping.is_parity(message.nodes_size())) {
      message.add_tiles(encode_tile_runs(part.tiles));
    }
    message.add_nodes(part.node);
    message.add_byte_counts(part.byte_count);
    message.add_checksums(part.checksum);
  }
  ByteWriter writer;
  writer.write_value(kManifestRecordVersion);
  writer.write_section([&] { writer.write_bytes(tables); });
  writer.write_section([&] { writer.write_bytes(as_byte_span(message.SerializeAsString())); });
  return std::move(writer).take_bytes();
}

bool is_manifest_record(ByteSpan payload) {
  return !payload.empty() && payload.front() == kManifestRecordVersion;
}

Result<Manifest> parse_manifest_record(ByteSpan payload) {
  return report_as_corrupt(decode_manifest(payload));
}

Result<FrameView> parse_record_tables(ByteSpan payload) {
  return report_as_corrupt(decode_tables(payload));
}

}  // namespace trafmat
