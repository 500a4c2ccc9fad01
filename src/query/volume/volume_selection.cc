#include "query/volume/volume_selection.h"

#include <algorithm>
#include <bit>
#include <iterator>

namespace trafmat {
namespace {

// The longest prefix that contains all of `addresses`.
AddressPrefix find_enclosing_prefix(const AddressRangeSet& addresses) {
  if (addresses.empty()) {
    return {};
  }
  const std::uint32_t first = addresses.get_ranges().front().first;
  return {first,
          static_cast<std::uint32_t>(std::countl_zero(first ^ addresses.get_ranges().back().last))};
}

VolumeCoverage count_coverage(std::span<const VolumeEntry> entries) {
  VolumeCoverage sum;
  for (const VolumeEntry& entry : entries) {
    sum += {entry.packet_count, entry.get_service() != kUnrecordedService ? entry.packet_count : 0};
  }
  return sum;
}

}  // namespace

Result<std::vector<Dimension>> decode_dimensions(
    const google::protobuf::RepeatedField<std::uint32_t>& values) {
  std::vector<Dimension> dimensions;
  for (const std::uint32_t value : values) {
    if (value > static_cast<std::uint32_t>(Dimension::kService) ||
        std::ranges::count(dimensions, static_cast<Dimension>(value)) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "dimension={} is unknown or repeated", value);
    }
    dimensions.push_back(static_cast<Dimension>(value));
  }
  return dimensions;
}

VolumeSelection::VolumeSelection(const QueryOptions& options, std::span<const Dimension> dimensions)
    : reads_services_(needs_services(dimensions)),
      sources_(AddressRangeSet::from_filter(options.source_filter)),
      destinations_(AddressRangeSet::from_filter(options.destination_filter)),
      source_prefix_(find_enclosing_prefix(sources_)),
      destination_prefix_(find_enclosing_prefix(destinations_)) {}

VolumePtr VolumeSelection::restrict_sources(const VolumePtr& volume) const {
  return slice_volume(volume,
                      KeyRange{make_link_key(source_prefix_.get_first_address(), 0),
                               make_link_key(source_prefix_.get_last_address(), UINT32_MAX)});
}

Status VolumeSelection::visit_entries(const VolumePtr& volume, VolumeCoverage* coverage,
                                      const Visitor& visit) const {
  std::vector<VolumeEntry> selected;
  const auto select_entries = [&](std::span<const VolumeEntry> entries) {
    if (coverage != nullptr) {
      const VolumeCoverage sum = count_coverage(entries);
      *coverage += {sum.length_packet_count, reads_services_ ? sum.service_packet_count : 0};
    }
    if (!sources_.is_full() || !destinations_.is_full()) {
      selected.clear();
      std::ranges::copy_if(entries, std::back_inserter(selected), [&](const VolumeEntry& entry) {
        const std::uint32_t source = get_source(entry.link);
        const std::uint32_t destination = get_destination(entry.link);
        return destination_prefix_.contains(destination) && source_prefix_.contains(source) &&
               destinations_.contains(destination) && sources_.contains(source);
      });
      entries = selected;
    }
    visit(entries);
  };
  const VolumePtr scanned = coverage == nullptr ? restrict_sources(volume) : volume;
  VolumeReader::Options reading{.keeps_services = reads_services_};
  if (coverage == nullptr) {
    reading.destinations = destination_prefix_;
  }
  for (const VolumeRun& run : scanned ? scanned->get_runs() : std::span<const VolumeRun>()) {
    TRAFMAT_TRY(visit_volume_entries(run, reading, select_entries));
  }
  return {};
}

}  // namespace trafmat
