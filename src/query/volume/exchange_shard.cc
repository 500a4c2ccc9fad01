#include "query/volume/exchange_shard.h"

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>
#include <utility>

#include "query/execute/totals_encoder.h"
#include "query/explore/scan_jobs.h"
#include "query/volume/service_index.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxJobEntryCount = std::size_t{1} << 20;
// A job holds a wide entry on each axis, besides the tables and buffers of two encoders.
constexpr std::size_t kJobBytesPerEntry = kAxes.size() * sizeof(WideEntry::Word);
constexpr std::size_t kJobFixedBytes = std::size_t{3} << 20;
constexpr std::size_t kMinSampleEntryCount = std::size_t{1} << 15;
constexpr std::size_t kSampleDivisor = 64;
// A TotalsEncoder adds up to kMaxPackedTotals.degree such values in one PackedTotals.
constexpr std::uint64_t kMaxBatchValue = kMaxPackedTotals.packets >> kPackedDegreeBits;

// Encodes the totals of one axis whose hashes are in a range.
class AxisEncoder {
 public:
  AxisEncoder(Axis axis, Weight weight, AddressRange hashes,
              std::span<const std::uint32_t> partition_boundaries)
      : axis_(axis), weight_(weight), hashes_(hashes), encoder_(axis, partition_boundaries) {}

  // Each of `keys` has its axis in bit 32, and is followed by another element. There are at most
  // AddressBatch::kMaxSize.
  void add_values(std::span<const std::uint64_t> keys, const std::uint64_t* values) {
    const std::uint64_t axis = axis_;
    const auto [first_hash, last_hash] = hashes_;
    const std::uint64_t degree = weight_ == Weight::kBytes ? 0 : 1;
    std::size_t size = 0;
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const std::uint64_t key = keys.data()[index];
      const AddressHash hash = hash_address(static_cast<std::uint32_t>(key));
      const std::uint64_t ends_key = key != keys.data()[index + 1] ? 1 : 0;
      std::uint64_t is_sent =
          ends_key & static_cast<std::uint64_t>(key >> 32 == axis) &
          static_cast<std::uint64_t>(hash - first_hash <= last_hash - first_hash);
      sum += values[index];
      if ((sum & -is_sent) > kMaxBatchValue) [[unlikely]] {
        constexpr std::uint64_t kRadix = WideEntry::kMaxTotals.packets + 1;  // See reduce_totals().
        encoder_.add_totals(hash, weight_ == Weight::kBytes
                                      ? AddressTotals{sum % kRadix, sum / kRadix}
                                      : AddressTotals{sum, 1});
        is_sent = 0;
      }
      batch_.hashes[size] = hash;
      batch_.totals[size] = pack_totals({sum, degree});
      size += is_sent;
      sum &= ends_key - 1;
    }
    batch_.size = batch_.link_count = size;
    if (size != 0) {
      encoder_.add_batch(batch_);
    }
  }

  std::vector<TotalsMessages> finish_messages() && { return std::move(encoder_).finish_messages(); }

 private:
  AddressBatch batch_;
  Axis axis_;
  Weight weight_;
  AddressRange hashes_;
  TotalsEncoder encoder_;
};

bool has_axis(Dimension dimension, Axis axis) {
  return dimension != (axis == kSourceAxis ? Dimension::kDestination : Dimension::kSource);
}

}  // namespace

VolumeExchangeShard::VolumeExchangeShard(std::vector<LayerPtr> layers, const QueryOptions& options,
                                         std::vector<Dimension> dimensions, JobContext context,
                                         Deferral* deferral)
    : ShardBase(context, deferral),
      layers_(std::move(layers)),
      options_(options),
      dimensions_(std::move(dimensions)),
      selection_(options, dimensions_) {}

Task<Result<ShardReport>> VolumeExchangeShard::scan_links() {
  if (!options_.count_unique_addresses ||
      (dimensions_.size() > 1 && std::ranges::count(dimensions_, Dimension::kService) != 0)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "an exchange of a volume selects all keys, of addresses or of services");
  }
  co_return co_await context_.workers.run(context_.priority, [this]() -> Result<ShardReport> {
    const VolumePtr volume = selection_.restrict_sources(sum_volumes(layers_));
    const std::size_t job_size =
        choose_job_size(2 * kJobBytesPerEntry, kMaxJobEntryCount, context_);
    parts_ = divide_volume(volume, job_size);
    const VolumeSample sample = sample_volume(
        volume, std::min(job_size, std::max(kMinSampleEntryCount,
                                            measure_volume(volume).entry_count / kSampleDivisor)));
    const AddressRangeSet all_hashes({AddressRange{}});
    PerAxis<double> byte_counts = {};
    TRAFMAT_TRY(encode_volume(sample.volume, {{all_hashes, all_hashes}, {0, kTotalsPartitionCount}},
                              [&](Axis axis, const std::vector<TotalsMessages>& messages) {
                                for (const SharedBytes& message : messages.front()) {
                                  byte_counts[axis] += sample.scale * message.size();
                                }
                              }));
    ShardReport report;
    report.links.link_count = std::ranges::max(byte_counts) / kTypicalEntryBytes;
    for (const Axis axis : kAxes) {
      report.dominant_link_counts[axis] =
          report.links.link_count -
          static_cast<std::uint64_t>(byte_counts[axis] / kTypicalEntryBytes);
    }
    prepare_exchange(report.links.link_count * kAxes.size(), /*spills_totals=*/true, report);
    return report;
  });
}

Task<Status> VolumeExchangeShard::encode_totals(const ExchangeRound& round,
                                                MessageSink add_messages) {
  std::vector<Status> statuses(parts_.size());
  const auto encode_part = [&](const VolumePtr& part) -> Status {
    TRAFMAT_TRY(check_passes());
    return encode_volume(part, round, [&](Axis, const std::vector<TotalsMessages>& messages) {
      add_messages(messages);
    });
  };
  co_await run_jobs(parts_.size(),
                    [&](std::size_t index) { statuses[index] = encode_part(parts_[index]); });
  for (const Status& status : statuses) {
    TRAFMAT_CO_TRY(status);
  }
  co_return Status{};
}

Status VolumeExchangeShard::encode_volume(
    const VolumePtr& volume, const ExchangeRound& round,
    const std::function<void(Axis, const std::vector<TotalsMessages>&)>& add_messages) {
  // The parts are small enough that every worker can have one.
  const MemoryReservation scratch = context_.memory.force_reserve(
      kJobFixedBytes + (measure_volume(volume).entry_count * kJobBytesPerEntry));
  PerAxis<std::unique_ptr<AxisEncoder>> encoders;
  std::vector<Dimension> dimensions;
  for (const Dimension dimension : dimensions_) {
    for (const Axis axis : kAxes) {
      const std::span<const AddressRange> hashes = round.selected_hashes[axis].get_ranges();
      if (hashes.size() > 1) {
        return make_error(ErrorCode::kInvalidArgument, "range_count={} of a round must be 0 or 1",
                          hashes.size());
      }
      if (has_axis(dimension, axis) && !hashes.empty()) {
        encoders[axis] = std::make_unique<AxisEncoder>(axis, options_.weight, hashes[0],
                                                       round.partition_boundaries);
        dimensions.push_back(dimension);
      }
    }
  }
  dimensions.erase(std::ranges::unique(dimensions).begin(), dimensions.end());
  if (dimensions.empty()) {
    return {};
  }
  std::uint64_t key_bits = 0;
  const auto add_batch = [&](std::span<const VolumeEntry> entries) {
    std::array<std::uint64_t, AddressBatch::kMaxSize + 1> keys;
    std::array<std::uint64_t, AddressBatch::kMaxSize> values;
    std::ranges::transform(
        entries, values.begin(),
        options_.weight == Weight::kBytes ? &VolumeEntry::byte_count : &VolumeEntry::packet_count);
    for (const Dimension dimension : dimensions) {
      if (dimension == Dimension::kService) {
        std::ranges::transform(entries, keys.begin(), get_service_index, &VolumeEntry::get_service);
        key_bits |= std::reduce(keys.begin(), keys.begin() + entries.size(), std::uint64_t{0},
                                std::bit_or());
      } else {
        const KeyProjection projection(dimension, options_.group_prefix_length);
        const std::uint64_t axis_bit =
            has_axis(dimension, kSourceAxis) ? 0 : std::uint64_t{1} << 32;
        std::ranges::transform(entries, keys.begin(), [=](const VolumeEntry& entry) {
          return projection.get_key(entry) | axis_bit;
        });
      }
      keys[entries.size()] = ~keys[entries.size() - 1];
      for (const Axis axis : kAxes) {
        if (encoders[axis] && has_axis(dimension, axis)) {
          encoders[axis]->add_values(std::span(keys).first(entries.size()), values.data());
        }
      }
    }
  };
  TRAFMAT_TRY(selection_.visit_entries(volume, nullptr, [&](std::span<const VolumeEntry> entries) {
    for (std::size_t offset = 0; offset < entries.size(); offset += AddressBatch::kMaxSize) {
      add_batch(entries.subspan(offset, std::min(AddressBatch::kMaxSize, entries.size() - offset)));
    }
  }));
  if (key_bits == kNoServiceIndex) {
    return make_error(ErrorCode::kInternal, "a volume has a port that its protocol cannot have");
  }
  for (const Axis axis : kAxes) {
    if (encoders[axis]) {
      add_messages(axis, std::move(*encoders[axis]).finish_messages());
    }
  }
  return {};
}

std::vector<RankedKey> get_exchanged_keys(const Summary& summary, Dimension dimension) {
  std::vector<RankedKey> keys;
  for (const Axis axis : kAxes) {
    for (const auto [address, value] :
         axis == kSourceAxis ? summary.top_sources : summary.top_destinations) {
      if (dimension == Dimension::kService) {
        keys.push_back({get_indexed_service(std::uint64_t{axis} << 32 | address), value});
      } else if (has_axis(dimension, axis)) {
        keys.push_back({address, value});
      }
    }
  }
  return keys;
}

}  // namespace trafmat
