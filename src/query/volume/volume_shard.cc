#include "query/volume/volume_shard.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "query/execute/wire_format.h"
#include "query/volume/candidate_sum.h"

namespace trafmat {
namespace {

constexpr int kMaxDimensionCount = 3;
// Bounds the time and the memory of one marginal.
constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 20;

// The sum of the contributions of volumes to one response. add_marginals() is thread-safe.
class ResponseSum {
 public:
  explicit ResponseSum(const wire::VolumeRequest& request)
      : request_(request),
        candidates_(request.dimensions_size()),
        totals_(request.dimensions_size()) {}

  void add_marginals(const MarginalCache::Value& value) {
    std::vector<std::vector<KeyedVolume>> totals;
    totals.reserve(value.marginals.size());
    for (const MarginalPtr& marginal : value.marginals) {
      totals.push_back(read_totals(*marginal, static_cast<int>(totals.size())));
    }
    const std::lock_guard lock(mutex_);
    coverage_ += value.coverage;
    byte_count_ += value.marginals.empty() ? 0 : value.marginals.front()->get_byte_count();
    for (std::size_t index = 0; index < totals.size(); ++index) {
      if (request_.candidate_count() != 0) {
        candidates_[index].add_marginal(*value.marginals[index], request_.candidate_count());
      }
      for (const KeyedVolume& entry : totals[index]) {
        totals_[index][entry.key] += entry.totals;
      }
    }
  }

  [[nodiscard]] wire::VolumeResponse make_response() const {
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
  [[nodiscard]] std::vector<KeyedVolume> read_totals(const Marginal& marginal, int index) const {
    if (request_.page_count() != 0) {
      return marginal.read_page(request_.page_index(), request_.page_count());
    }
    std::vector<KeyedVolume> totals;
    if (index < request_.lookups_size()) {
      for (const std::uint64_t key : request_.lookups(index).keys()) {
        totals.push_back({key, {}});
      }
      marginal.add_totals(totals);
    }
    return totals;
  }

  const wire::VolumeRequest& request_;
  std::mutex mutex_;
  VolumeCoverage coverage_;
  std::uint64_t byte_count_ = 0;
  std::vector<CandidateSum> candidates_;
  std::vector<absl::flat_hash_map<std::uint64_t, VolumeTotals>> totals_;
};

Result<std::vector<Dimension>> check_request(const wire::VolumeRequest& request) {
  const auto is_unknown = [](std::uint32_t value) { return value >= kMaxDimensionCount; };
  if (request.dimensions_size() > kMaxDimensionCount ||
      std::ranges::any_of(request.dimensions(), is_unknown) ||
      request.candidate_count() > CandidateSum::kMaxCandidateCount ||
      request.page_count() >> kServiceKeyBits != 0 ||
      (request.page_count() != 0 && request.page_index() >= request.page_count())) {
    return make_error(ErrorCode::kInvalidArgument, "a VolumeRequest has a field out of range");
  }
  std::vector<Dimension> dimensions;
  for (const std::uint32_t value : request.dimensions()) {
    dimensions.push_back(static_cast<Dimension>(value));
  }
  return dimensions;
}

}  // namespace

Task<Result<wire::VolumeResponse>> answer_volume_request(const wire::VolumeRequest& request,
                                                         std::vector<LayerPtr> layers,
                                                         MarginalCache& cache, JobContext context) {
  TRAFMAT_CO_ASSIGN(const std::vector<Dimension> dimensions, check_request(request));
  TRAFMAT_CO_ASSIGN(const QueryOptions options, decode_query_options(request.options()));
  std::vector<std::pair<VolumePtr, KeyRange>> jobs;
  for (const LayerPtr& layer : layers) {
    if (layer->get_volume()) {
      for (const KeyRange links : partition_key_space({&layer, 1}, kMaxJobLinkCount)) {
        jobs.emplace_back(layer->get_volume(), links);
      }
    }
  }
  ResponseSum sum(request);
  std::vector<Status> statuses(jobs.size());
  const auto run_job = [&](const VolumePtr& volume, KeyRange links) -> Status {
    TRAFMAT_TRY(check_not_cancelled());
    TRAFMAT_ASSIGN(const MarginalCache::Value value,
                   cache.get_marginals(volume, links, options, dimensions));
    sum.add_marginals(value);
    return {};
  };
  co_await context.workers.run_parallel(context.priority, jobs.size(), [&](std::size_t index) {
    statuses[index] = std::apply(run_job, jobs[index]);
  });
  for (const Status& status : statuses) {
    TRAFMAT_CO_TRY(status);
  }
  co_return co_await context.workers.run(context.priority, [&] { return sum.make_response(); });
}

}  // namespace trafmat
