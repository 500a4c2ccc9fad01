#include "query/volume/volume_ranking.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <random>
#include <utility>

#include "query/execute/local_shard_group.h"
#include "query/execute/wire_format.h"
#include "query/volume/candidate_sum.h"
#include "query/volume/exchange_shard.h"
#include "query/volume/volume_shard.h"

namespace trafmat {
namespace {

using Responses = std::vector<wire::VolumeResponse>;

constexpr std::size_t kCandidatesPerRank = 4;
// A second attempt lists this many times as many.
constexpr std::size_t kCandidateGrowthFactor = 8;
// A shard may list this many candidates under any budget.
constexpr std::size_t kMinCandidateLimit = 4000;
// A page, or the candidates of all shards, take about 100 bytes per key and 1/16 of the budget.
constexpr std::size_t kBudgetBytesPerKey = 1600;
constexpr std::size_t kMaxPageKeyCount = std::size_t{1} << 20;

Error make_response_error() {
  return make_error(ErrorCode::kInternal, "a VolumeResponse has inconsistent array sizes");
}

class VolumeRanker {
 public:
  VolumeRanker(VolumeShards shards, VolumeExchange exchange, VolumeQuery query,
               std::uint64_t packet_count, JobContext context)
      : shards_(std::move(shards)),
        exchange_(std::move(exchange)),
        query_(std::move(query)),
        packet_count_(packet_count),
        context_(context) {
    QueryOptions options = query_.options;
    options.top_count = 1;  // The shards cache marginals by these options.
    options.count_unique_addresses = false;
    *request_.mutable_options() = encode_query_options(options);
    for (const Dimension dimension : query_.dimensions) {
      request_.add_dimensions(static_cast<std::uint32_t>(dimension));
    }
    request_.set_priority(static_cast<std::uint32_t>(context.priority));
    if (exchange_) {
      thread_local std::mt19937_64 random{std::random_device()()};
      request_.set_ranking_id(random());
    }
    answer_.rankings.resize(query_.dimensions.size());
    contenders_.resize(query_.dimensions.size());
  }

  Task<Result<VolumeAnswer>> compute_answer(std::size_t shard_count) {
    const std::size_t count =
        std::max(kCandidatesPerRank * query_.options.top_count, Marginal::kCachedCandidateCount);
    const std::size_t budget_count = context_.memory.get_cluster_limit_bytes() /
                                     (kBudgetBytesPerKey * shard_count * query_.dimensions.size());
    const std::size_t max_count = std::clamp(exchange_ ? budget_count : SIZE_MAX,
                                             kMinCandidateLimit, CandidateSum::kMaxCandidateCount);
    uses_marginals_ = count <= max_count;
    for (const std::size_t candidate_count : {count, kCandidateGrowthFactor * count}) {
      if (uses_marginals_ && !has_contenders() && candidate_count <= max_count) {
        TRAFMAT_CO_TRY(co_await find_contenders(candidate_count));
      }
    }
    if (!has_contenders() && !exchange_) {
      TRAFMAT_CO_TRY(co_await rank_pages());
      co_return std::move(answer_);
    }
    TRAFMAT_CO_TRY(co_await exchange_totals(/*has_services=*/false));
    TRAFMAT_CO_TRY(co_await exchange_totals(/*has_services=*/true));
    wire::VolumeRequest request = request_;
    request.set_skips_marginals(!uses_marginals_);
    bool needs_request = !uses_marginals_;
    for (const std::optional<Keys>& keys : contenders_) {
      request.add_lookups()->mutable_keys()->Add(keys->begin(), keys->end());
      needs_request = needs_request || !keys->empty();
    }
    if (needs_request) {
      TRAFMAT_CO_TRY(co_await rank_totals(std::move(request)));
    }
    TRAFMAT_CO_TRY(check_exchanged_values());
    co_return std::move(answer_);
  }

 private:
  using Keys = std::vector<std::uint64_t>;

  [[nodiscard]] bool is_covered(Dimension dimension) const {
    return packet_count_ == (dimension == Dimension::kService
                                 ? answer_.coverage.service_packet_count
                                 : answer_.coverage.length_packet_count);
  }

  [[nodiscard]] bool has_contenders() const {
    return std::ranges::all_of(contenders_, [](const auto& keys) { return keys.has_value(); });
  }

  Task<Status> find_contenders(std::size_t candidate_count) {
    wire::VolumeRequest request = request_;
    request.set_candidate_count(candidate_count);
    request.set_may_decline(exchange_ != nullptr);
    TRAFMAT_CO_ASSIGN(const Responses responses, co_await shards_(std::move(request)));
    if (std::ranges::any_of(responses, &wire::VolumeResponse::is_declined)) {
      uses_marginals_ = false;
      co_return Status{};
    }
    co_return co_await context_.workers.run(context_.priority,
                                            [&] { return add_candidates(responses); });
  }

  Status set_coverage(const Responses& responses) {
    answer_.coverage = {};
    answer_.byte_count = 0;
    for (const wire::VolumeResponse& response : responses) {
      if (response.coverages_size() != 1) {
        return make_response_error();
      }
      answer_.coverage += {response.coverages(0).length_packet_count(),
                           response.coverages(0).service_packet_count()};
      answer_.byte_count += response.byte_count();
    }
    return {};
  }

  Status add_candidates(const Responses& responses) {
    TRAFMAT_TRY(set_coverage(responses));
    std::vector<CandidateSum> sums(query_.dimensions.size());
    for (const wire::VolumeResponse& response : responses) {
      if (response.candidates_size() != std::ssize(sums)) {
        return make_response_error();
      }
      for (int index = 0; index < response.candidates_size(); ++index) {
        TRAFMAT_TRY(sums[index].add_message(response.candidates(index)));
      }
    }
    key_count_ = 0;
    for (std::size_t index = 0; index < sums.size(); ++index) {
      key_count_ += sums[index].get_key_count();
      contenders_[index] = is_covered(query_.dimensions[index])
                               ? sums[index].find_contenders(query_.options.top_count)
                               : Keys();
    }
    return {};
  }

  // Finds the missing contenders of either the services or the addresses.
  Task<Status> exchange_totals(bool has_services) {
    VolumeQuery query{query_.options};
    query.options.count_unique_addresses = true;
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < contenders_.size(); ++index) {
      if (!contenders_[index] &&
          (query_.dimensions[index] == Dimension::kService) == has_services) {
        query.dimensions.push_back(query_.dimensions[index]);
        indexes.push_back(index);
      }
    }
    if (indexes.empty()) {
      co_return Status{};
    }
    TRAFMAT_CO_ASSIGN(const Summary summary,
                      packet_count_ == 0 ? Summary() : co_await exchange_(std::move(query)));
    for (const std::size_t index : indexes) {
      TopSelector selector(query_.options.top_count);
      for (const RankedKey entry : get_exchanged_keys(summary, query_.dimensions[index])) {
        selector.offer_entry(entry);
      }
      Keys& keys = contenders_[index].emplace();
      for (const RankedKey entry :
           exchanged_rankings_.emplace_back(index, selector.get_sorted_entries()).second) {
        keys.push_back(entry.key);
      }
    }
    co_return Status{};
  }

  // An exchange does not count the packets that it covers, but the lookups do.
  [[nodiscard]] Status check_exchanged_values() const {
    const auto is_equal = [&](RankedKey exchanged, const KeyedVolume& entry) {
      return exchanged.value == entry.totals.get_value(query_.options.weight);
    };
    for (const auto& [index, ranking] : exchanged_rankings_) {
      if (is_covered(query_.dimensions[index]) &&
          !std::ranges::equal(ranking, answer_.rankings[index], is_equal)) {
        return make_error(ErrorCode::kInternal, "the exchanged totals differ from the volumes");
      }
    }
    return {};
  }

  Task<Status> rank_pages() {
    const std::size_t page_key_count = std::clamp<std::size_t>(
        context_.memory.get_cluster_limit_bytes() / kBudgetBytesPerKey, 1, kMaxPageKeyCount);
    wire::VolumeRequest request = request_;
    request.set_page_count((key_count_ / page_key_count) + 1);
    for (std::uint64_t index = 0; index < request.page_count(); ++index) {
      request.set_page_index(index);
      TRAFMAT_CO_TRY(co_await rank_totals(request));
    }
    co_return Status{};
  }

  // The keys of consecutive calls must be distinct.
  Task<Status> rank_totals(wire::VolumeRequest request) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    TRAFMAT_CO_ASSIGN(const Responses responses, co_await shards_(std::move(request)));
    co_return co_await context_.workers.run(context_.priority, [&]() -> Status {
      if (!uses_marginals_) {
        TRAFMAT_TRY(set_coverage(responses));
      }
      for (std::size_t index = 0; index < query_.dimensions.size(); ++index) {
        if (is_covered(query_.dimensions[index])) {
          TRAFMAT_TRY(extend_ranking(responses, static_cast<int>(index)));
        }
      }
      return {};
    });
  }

  Status extend_ranking(const Responses& responses, int index) {
    absl::flat_hash_map<std::uint64_t, VolumeTotals> sums;
    std::uint64_t covered_count = 0;
    for (const wire::VolumeResponse& response : responses) {
      if (response.coverages_size() != 1 || index >= response.totals_size()) {
        return make_response_error();
      }
      covered_count += response.coverages(0).length_packet_count();
      const wire::VolumeResponse::Totals& totals = response.totals(index);
      if (totals.packet_counts_size() != totals.keys_size() ||
          totals.byte_counts_size() != totals.keys_size()) {
        return make_response_error();
      }
      for (int entry = 0; entry < totals.keys_size(); ++entry) {
        sums[totals.keys(entry)] += {totals.packet_counts(entry), totals.byte_counts(entry)};
      }
    }
    if (covered_count != packet_count_) {
      return make_error(ErrorCode::kInternal, "the volumes hold {} packets, but the cut has {}",
                        covered_count, packet_count_);
    }
    std::vector<KeyedVolume>& ranking = answer_.rankings[index];
    for (const KeyedVolume& entry : ranking) {
      sums[entry.key] = entry.totals;
    }
    TopSelector selector(query_.options.top_count);
    for (const auto& [key, totals] : sums) {
      selector.offer_entry({key, totals.get_value(query_.options.weight)});
    }
    ranking.clear();
    for (const RankedKey entry : selector.get_sorted_entries()) {
      ranking.push_back({entry.key, sums[entry.key]});
    }
    return {};
  }

  const VolumeShards shards_;
  const VolumeExchange exchange_;
  const VolumeQuery query_;
  const std::uint64_t packet_count_;
  const JobContext context_;
  wire::VolumeRequest request_;  // The fields that all requests share.
  VolumeAnswer answer_;

  // False once a shard has declined, or if the ranking is too long for candidates.
  bool uses_marginals_ = true;
  // For each dimension, a superset of its ranking, once that is known.
  std::vector<std::optional<Keys>> contenders_;
  std::uint64_t key_count_ = 0;  // Of all marginals.
  // With the indexes of their dimensions.
  std::vector<std::pair<std::size_t, std::vector<RankedKey>>> exchanged_rankings_;
};

}  // namespace

Task<Result<VolumeAnswer>> rank_volume(VolumeShards shards, VolumeExchange exchange,
                                       VolumeQuery query, std::uint64_t packet_count,
                                       JobContext context, std::size_t shard_count) {
  VolumeRanker ranker(std::move(shards), std::move(exchange), std::move(query), packet_count,
                      context);
  co_return co_await ranker.compute_answer(shard_count);
}

Task<Result<VolumeAnswer>> rank_local_volume(std::vector<LayerPtr> layers, VolumeQuery query,
                                             std::uint64_t packet_count, WorkerPool& workers) {
  MemoryBudget memory(SIZE_MAX / 2);
  MarginalCache cache(memory, SIZE_MAX);
  const JobContext context{workers, memory, Priority::kQuery};
  const auto call_shard = [&](wire::VolumeRequest request) -> Task<Result<Responses>> {
    TRAFMAT_CO_ASSIGN(wire::VolumeResponse response,
                      co_await answer_volume_request(request, layers, cache, context));
    co_return Responses{std::move(response)};
  };
  const auto exchange = [&](VolumeQuery part) -> Task<Result<Summary>> {
    LocalShardGroup shard(
        std::make_unique<VolumeExchangeShard>(layers, part.options, part.dimensions, context),
        part.options, context);
    TRAFMAT_CO_ASSIGN(Evaluation evaluation,
                      co_await evaluate_shards(shard, part.options, context));
    co_return std::move(evaluation.summary);
  };
  co_return co_await rank_volume(call_shard, exchange, std::move(query), packet_count, context);
}

Ranking convert_to_byte_ranking(const std::vector<KeyedVolume>& entries) {
  Ranking ranking;
  for (const auto& [key, totals] : entries) {
    ranking.push_back({static_cast<std::uint32_t>(key), totals.byte_count});
  }
  return ranking;
}

VolumeQuery make_byte_query(const QueryOptions& options) {
  return {options, {Dimension::kSource, Dimension::kDestination}};
}

VolumeQuery make_total_query(QueryOptions options) {
  options.group_prefix_length = 1;
  return {std::move(options), {Dimension::kSource}};
}

Summary make_byte_summary(const VolumeAnswer& answer) {
  return {.top_sources = convert_to_byte_ranking(answer.rankings[0]),
          .top_destinations = convert_to_byte_ranking(answer.rankings[1]),
          .valid_bytes = answer.byte_count};
}

Summary combine_summaries(Summary packets, Summary bytes) {
  packets.top_sources = std::move(bytes.top_sources);
  packets.top_destinations = std::move(bytes.top_destinations);
  packets.valid_bytes = bytes.valid_bytes;
  return packets;
}

}  // namespace trafmat
