#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "block/volume/volume_codec.h"
#include "common/result.h"
#include "common/summary.h"
#include "matrix/address_ranges.h"

namespace trafmat {

enum class Dimension : std::uint8_t { kSource, kDestination, kService };

// Accepts a field of a request.
Result<std::vector<Dimension>> decode_dimensions(
    const google::protobuf::RepeatedField<std::uint32_t>& values);

// A request without dimensions asks for the whole coverage.
[[nodiscard]] inline bool needs_services(std::span<const Dimension> dimensions) {
  return dimensions.empty() || std::ranges::count(dimensions, Dimension::kService) != 0;
}

// Maps an entry to its key in one dimension: the first address of a prefix, or a ServiceKey.
class KeyProjection {
 public:
  KeyProjection(Dimension dimension, std::uint32_t prefix_length)
      : is_service_(dimension == Dimension::kService),
        shift_(dimension == Dimension::kSource ? 32 : 0),
        prefix_mask_(get_prefix_mask(prefix_length)) {}

  [[nodiscard]] std::uint64_t get_key(const VolumeEntry& entry) const {
    return is_service_ ? entry.get_service() : entry.link >> shift_ & prefix_mask_;
  }

 private:
  bool is_service_;
  int shift_;
  std::uint32_t prefix_mask_;
};

// The packets of a volume that have a length, and those of them that have a service. The
// second count is valid only if needs_services().
struct VolumeCoverage {
  VolumeCoverage& operator+=(VolumeCoverage other) {
    length_packet_count += other.length_packet_count;
    service_packet_count += other.service_packet_count;
    return *this;
  }

  std::uint64_t length_packet_count = 0;
  std::uint64_t service_packet_count = 0;
};

// Reads the entries that pass the filters of a query. Thread-safe.
class VolumeSelection {
 public:
  using Visitor = std::function<void(std::span<const VolumeEntry>)>;

  // The entries have services only if needs_services(dimensions).
  VolumeSelection(const QueryOptions& options, std::span<const Dimension> dimensions);

  // Omits most of the blocks that the source filter rejects.
  [[nodiscard]] VolumePtr restrict_sources(const VolumePtr& volume) const;

  // Passes at most kMaxVolumeBlockSize entries at a time. Unless `coverage` is null, it reads every
  // entry and adds to that too.
  Status visit_entries(const VolumePtr& volume, VolumeCoverage* coverage,
                       const Visitor& visit) const;

 private:
  bool reads_services_;
  AddressRangeSet sources_;
  AddressRangeSet destinations_;
  // These contain the sets.
  AddressPrefix source_prefix_;
  AddressPrefix destination_prefix_;
};

}  // namespace trafmat
