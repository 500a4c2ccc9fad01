#include "query/volume/volume_shard.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <functional>
#include <mutex>
#include <numeric>
#include <utility>

#include "query/execute/shard.h"
#include "query/execute/wire_format.h"
#include "query/explore/scan_jobs.h"
#include "query/volume/candidate_sum.h"

namespace trafmat {
namespace {

// Bounds the time of one job.
constexpr std::size_t kMaxJobEntryCount = std::size_t{1} << 21;
constexpr std::size_t kJobBytesPerEntry = 5 * sizeof(Marginal::Entry);
// Parts share a job up to this many entries.
constexpr std::size_t kSharedJobEntryCount = std::size_t{1} << 18;
constexpr std::size_t kSampleEntryCount = std::size_t{1} << 15;
// A sample has fewer repeated keys than a marginal, so it overestimates the memory.
constexpr double kMaxSampleExcess = 2;

using Parts = std::vector<MarginalCache::Part>;

// Adds the totals of given keys from a stream of entries.
class KeyLookup {
 public:
  KeyLookup(KeyProjection projection, const wire::VolumeRequest::Keys& lookup)
      : projection_(projection) {
    for (const std::uint64_t key : lookup.keys()) {
      filter_.set(get_filter_index(key));
      indexes_.emplace(key, indexes_.size());
    }
  }

  [[nodiscard]] std::vector<KeyedVolume> create_totals() const {
    std::vector<KeyedVolume> totals(indexes_.size());
    for (const auto [key, index] : indexes_) {
      totals[index].key = key;
    }
    return totals;
  }

  // `totals` is a result of create_totals(). There are at most kMaxVolumeBlockSize `entries`.
  // Thread-safe.
  void add_entries(std::span<const VolumeEntry> entries, std::span<KeyedVolume> totals) const {
    const KeyProjection projection = projection_;
    std::array<std::uint16_t, kMaxVolumeBlockSize> matches;
    std::size_t match_count = 0;
    for (std::size_t position = 0; position < entries.size(); ++position) {
      matches[match_count] = position;
      match_count += filter_[get_filter_index(projection.get_key(entries[position]))] ? 1 : 0;
    }
    // Under an attack, most matches have one key.
    for (std::size_t match = 0; match < match_count;) {
      const std::uint64_t key = projection.get_key(entries[matches[match]]);
      VolumeTotals sum;
      for (; match < match_count && projection.get_key(entries[matches[match]]) == key; ++match) {
        sum += {entries[matches[match]].packet_count, entries[matches[match]].byte_count};
      }
      if (const auto index = indexes_.find(key); index != indexes_.end()) {
        totals[index->second].totals += sum;
      }
    }
  }

 private:
  static constexpr int kFilterBits = 17;

  static std::size_t get_filter_index(std::uint64_t key) {
    return key * 0x9E3779B97F4A7C15 >> (64 - kFilterBits);
  }

  KeyProjection projection_;
  std::bitset<std::size_t{1} << kFilterBits> filter_;
  absl::flat_hash_map<std::uint64_t, std::size_t> indexes_;
};

// The sum of the contributions of volumes to one response. The add functions are thread-safe.
class ResponseSum {
 public:
  explicit ResponseSum(const wire::VolumeRequest& request)
      : request_(request),
        candidates_(request.dimensions_size()),
        totals_(request.dimensions_size()) {}

  void add_marginals(std::span<const MarginalCache::Value> values) {
    std::vector<std::vector<KeyedVolume>> totals(totals_.size());
    for (int index = 0; index < std::min<int>(request_.lookups_size(), totals.size()); ++index) {
      for (const std::uint64_t key : request_.lookups(index).keys()) {
        totals[index].push_back({key, {}});
      }
    }
    for (const MarginalCache::Value& value : values) {
      for (std::size_t index = 0; const MarginalPtr& marginal : value.marginals) {
        add_requested_totals(*marginal, totals[index++ % totals.size()]);
      }
    }
    const std::lock_guard lock(mutex_);
    for (const MarginalCache::Value& value : values) {
      coverage_ += value.coverage;
      for (std::size_t index = 0; const MarginalPtr& marginal : value.marginals) {
        const std::size_t dimension_index = index++ % totals.size();
        byte_count_ += dimension_index == 0 ? marginal->get_byte_count() : 0;
        if (request_.candidate_count() != 0) {
          candidates_[dimension_index].add_marginal(*marginal, request_.candidate_count());
        }
      }
    }
    for (std::size_t index = 0; index < totals.size(); ++index) {
      add_totals(index, totals[index]);
    }
  }

  // As add_marginals() for a request with lookups, without computing marginals.
  Status add_volume(const VolumePtr& volume, const VolumeSelection& selection,
                    std::span<const KeyLookup> lookups) {
    std::vector<std::vector<KeyedVolume>> totals(lookups.size());
    std::ranges::transform(lookups, totals.begin(), &KeyLookup::create_totals);
    VolumeCoverage coverage;
    std::uint64_t byte_count = 0;
    TRAFMAT_TRY(selection.visit_entries(volume, &coverage, [&](auto entries) {
      byte_count += std::transform_reduce(entries.begin(), entries.end(), std::uint64_t{0},
                                          std::plus(), std::mem_fn(&VolumeEntry::byte_count));
      for (std::size_t index = 0; index < lookups.size(); ++index) {
        lookups[index].add_entries(entries, totals[index]);
      }
    }));
    const std::lock_guard lock(mutex_);
    coverage_ += coverage;
    byte_count_ += byte_count;
    for (std::size_t index = 0; index < totals.size(); ++index) {
      add_totals(index, totals[index]);
    }
    return {};
  }

  [[nodiscard]] wire::VolumeResponse make_response() {
    wire::VolumeResponse response;
    wire::VolumeResponse::Coverage& coverage = *response.add_coverages();
    coverage.set_length_packet_count(coverage_.length_packet_count);
    coverage.set_service_packet_count(coverage_.service_packet_count);
    response.set_byte_count(byte_count_);
    for (std::size_t index = 0; index < totals_.size(); ++index) {
      *response.add_candidates() = candidates_[index].make_message(request_.candidate_count());
      wire::VolumeResponse::Totals& message = *response.add_totals();
      for (const auto& [key, totals] : totals_[index]) {
        message.add_keys(key);
        message.add_packet_counts(totals.packet_count);
        message.add_byte_counts(totals.byte_count);
      }
    }
    return response;
  }

 private:
  void add_totals(std::size_t dimension_index, std::span<const KeyedVolume> totals) {
    for (const KeyedVolume& entry : totals) {
      if (entry.totals.packet_count != 0) {
        totals_[dimension_index][entry.key] += entry.totals;
      }
    }
  }

  void add_requested_totals(const Marginal& marginal, std::vector<KeyedVolume>& totals) const {
    if (request_.page_count() == 0) {
      marginal.add_totals(totals);
    } else {
      std::ranges::copy(marginal.read_page(request_.page_index(), request_.page_count()),
                        std::back_inserter(totals));
    }
  }

  const wire::VolumeRequest& request_;
  std::mutex mutex_;
  VolumeCoverage coverage_;
  std::uint64_t byte_count_ = 0;
  std::vector<CandidateSum> candidates_;
  std::vector<absl::flat_hash_map<std::uint64_t, VolumeTotals>> totals_;
};

Status check_request(const wire::VolumeRequest& request) {
  if (request.candidate_count() > CandidateSum::kMaxCandidateCount ||
      request.page_count() >> kServiceKeyBits != 0 ||
      (request.page_count() != 0 && request.page_index() >= request.page_count()) ||
      (request.skips_marginals() && request.lookups_size() != request.dimensions_size())) {
    return make_error(ErrorCode::kInvalidArgument, "a VolumeRequest has a field out of range");
  }
  return {};
}

Parts divide_layers(std::span<const LayerPtr> layers, JobContext context) {
  const std::size_t entry_count = choose_job_size(kJobBytesPerEntry, kMaxJobEntryCount, context);
  Parts parts;
  for (const LayerPtr& layer : layers) {
    for (std::size_t index = 0;
         VolumePtr & volume : divide_volume(layer->get_volume(), entry_count)) {
      parts.push_back({layer->get_volume(), index++, std::move(volume)});
    }
  }
  return parts;
}

// Returns consecutive parts for each job.
std::vector<std::span<const MarginalCache::Part>> group_parts(const Parts& parts,
                                                              JobContext context) {
  const std::size_t max_entry_count =
      choose_job_size(kJobBytesPerEntry, kSharedJobEntryCount, context);
  std::vector<std::span<const MarginalCache::Part>> jobs;
  std::size_t job_entry_count = 0;
  for (const MarginalCache::Part& part : parts) {
    const std::size_t entry_count = measure_volume(part.volume).entry_count;
    job_entry_count += entry_count;
    if (jobs.empty() || job_entry_count > max_entry_count) {
      jobs.emplace_back(&part, 1);
      job_entry_count = entry_count;
    } else {
      jobs.back() = {jobs.back().data(), &part + 1};
    }
  }
  return jobs;
}

// A shard computes the marginals of fewer entries without examining a sample.
std::size_t get_min_sampled_count(const MarginalCache& cache) {
  constexpr std::size_t kCacheBytesPerEntry = 1024;
  return std::clamp(cache.get_limit_bytes() / kCacheBytesPerEntry, std::size_t{1} << 17,
                    std::size_t{1} << 20);
}

// Judges the parts that have no marginals yet by a sample. A wrong result only costs time.
Result<bool> prefers_exchange(const Parts& parts, const QueryOptions& options,
                              const std::vector<Dimension>& dimensions, MarginalCache& cache) {
  std::vector<VolumeRun> runs;
  for (const MarginalCache::Part& part : parts) {
    if (!cache.has_marginals(part, options, dimensions)) {
      std::ranges::copy(part.volume->get_runs(), std::back_inserter(runs));
    }
  }
  const VolumePtr volume =
      VolumeSelection(options, dimensions).restrict_sources(make_volume(std::move(runs)));
  if (measure_volume(volume).entry_count < get_min_sampled_count(cache)) {
    return false;
  }
  const VolumeSample sample = sample_volume(volume, kSampleEntryCount);
  TRAFMAT_ASSIGN(const std::vector<MarginalPtr> marginals,
                 compute_marginals(sample.volume, options, dimensions, nullptr));
  double byte_count = 0;
  for (const MarginalPtr& marginal : marginals) {
    byte_count += sample.scale * marginal->get_key_count() * sizeof(Marginal::Entry);
  }
  return byte_count > kMaxSampleExcess * cache.get_limit_bytes() ||
         std::ranges::any_of(marginals, &Marginal::is_flat);
}

}  // namespace

Task<Result<wire::VolumeResponse>> answer_volume_request(const wire::VolumeRequest& request,
                                                         std::vector<LayerPtr> layers,
                                                         MarginalCache& cache, JobContext context) {
  TRAFMAT_CO_TRY(check_request(request));
  TRAFMAT_CO_ASSIGN(const auto dimensions, decode_dimensions(request.dimensions()));
  TRAFMAT_CO_ASSIGN(const QueryOptions options, decode_query_options(request.options()));
  const Parts parts = divide_layers(layers, context);
  if (request.may_decline() &&
      measure_volumes(layers).entry_count >= get_min_sampled_count(cache)) {
    const auto examine_sample = [&] { return prefers_exchange(parts, options, dimensions, cache); };
    TRAFMAT_CO_ASSIGN(const bool is_declined,
                      co_await context.workers.run(context.priority, examine_sample));
    if (is_declined) {
      wire::VolumeResponse response;
      response.set_is_declined(true);
      co_return response;
    }
  }
  MemoryReservation reservation;
  if (const std::size_t byte_count =
          dimensions.size() *
          CandidateSum::estimate_memory_bytes(parts.size(), request.candidate_count());
      byte_count > kMaxImmediateRoundBytes) {
    TRAFMAT_CO_ASSIGN(reservation,
                      co_await context.memory.reserve(byte_count, kEvaluationMemoryTimeout));
  }
  const VolumeSelection selection(options, dimensions);
  std::vector<KeyLookup> lookups;
  for (int index = 0; request.skips_marginals() && index < request.lookups_size(); ++index) {
    lookups.emplace_back(KeyProjection(dimensions[index], options.group_prefix_length),
                         request.lookups(index));
  }
  ResponseSum sum(request);
  const auto jobs = group_parts(parts, context);
  std::vector<Status> statuses(jobs.size());
  const auto run_job = [&](std::span<const MarginalCache::Part> job) -> Status {
    TRAFMAT_TRY(check_not_cancelled());
    std::vector<MarginalCache::Value> values;
    for (const MarginalCache::Part& part : job) {
      if (request.skips_marginals()) {
        TRAFMAT_TRY(sum.add_volume(part.volume, selection, lookups));
      } else {
        TRAFMAT_ASSIGN(values.emplace_back(), cache.get_marginals(part, options, dimensions));
      }
    }
    sum.add_marginals(values);
    return {};
  };
  co_await context.workers.run_parallel(context.priority, jobs.size(), [&](std::size_t index) {
    statuses[index] = run_job(jobs[index]);
  });
  for (const Status& status : statuses) {
    TRAFMAT_CO_TRY(status);
  }
  co_return co_await context.workers.run(context.priority, [&] { return sum.make_response(); });
}

}  // namespace trafmat
