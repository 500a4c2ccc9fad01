#include "query/execute/shard_group.h"

namespace trafmat {
namespace {

Status validate_prefixes(const std::vector<AddressPrefix>& prefixes) {
  if (prefixes.size() > kMaxFilterPrefixCount) {
    return make_error(ErrorCode::kInvalidArgument, "a filter has {} prefixes; the limit is {}",
                      prefixes.size(), kMaxFilterPrefixCount);
  }
  for (const AddressPrefix prefix : prefixes) {
    if (prefix.length > 32) {
      return make_error(ErrorCode::kInvalidArgument, "prefix length={} must be in [0, 32]",
                        prefix.length);
    }
  }
  return {};
}

Ranking make_ranking(const TopSelector& selector) {
  Ranking ranking;
  for (const auto [address, value] : selector.get_sorted_entries()) {
    ranking.push_back({static_cast<std::uint32_t>(address), value});
  }
  return ranking;
}

Summary make_summary(const LinkTotals& links, const Rankers& rankers, const QueryOptions& options) {
  Summary summary{.valid_packets = links.packet_count,
                  .unique_links = links.link_count,
                  .max_link_packets = links.max_link_packets,
                  .top_sources = make_ranking(rankers[kSourceAxis].by_packets),
                  .top_destinations = make_ranking(rankers[kDestinationAxis].by_packets),
                  .top_fan_out = make_ranking(rankers[kSourceAxis].by_degree),
                  .top_fan_in = make_ranking(rankers[kDestinationAxis].by_degree)};
  if (options.count_unique_addresses) {
    summary.unique_sources = rankers[kSourceAxis].address_count;
    summary.unique_destinations = rankers[kDestinationAxis].address_count;
  }
  return summary;
}

}  // namespace

Status validate_query_options(const QueryOptions& options) {
  if (options.top_count < 1 || options.top_count > kMaxTopCount) {
    return make_error(ErrorCode::kInvalidArgument, "top={} must be in [1, {}]", options.top_count,
                      kMaxTopCount);
  }
  if (options.group_prefix_length < 1 || options.group_prefix_length > 32) {
    return make_error(ErrorCode::kInvalidArgument, "group={} must be in [1, 32]",
                      options.group_prefix_length);
  }
  for (const AddressFilter* filter : {&options.source_filter, &options.destination_filter}) {
    TRAFMAT_TRY(validate_prefixes(filter->included));
    TRAFMAT_TRY(validate_prefixes(filter->excluded));
  }
  return {};
}

Task<Result<Evaluation>> evaluate_shards(ShardGroup& shards, const QueryOptions& options,
                                         JobContext context) {
  TRAFMAT_CO_ASSIGN(const std::vector<ShardReport> reports, co_await shards.scan_shards());
  const ExchangePlan plan = co_await context.workers.run(
      context.priority, [&] { return plan_exchange(reports, options); });
  Evaluation evaluation{.round_count = plan.rounds.size(), .used_full_exchange = plan.is_full};
  LinkTotals links;
  for (const ShardReport& report : reports) {
    links += report.links;
    evaluation.unfiltered_packet_count += report.unfiltered_packet_count;
  }

  Rankers rankers = make_rankers(options.top_count);
  if (plan.exact_totals && co_await shards.try_release_shards()) {
    evaluation.round_count = 0;
    co_await run_on_rankings(context, options.top_count, [&] {
      for (const Axis axis : kAxes) {
        for (const auto& [hash, totals] : (*plan.exact_totals)[axis]) {
          rankers[axis].offer_address(invert_address_hash(hash), totals);
        }
      }
      evaluation.summary = make_summary(links, rankers, options);
    });
    co_return evaluation;
  }
  for (const ExchangeRound& round : plan.rounds) {
    const bool is_last_round = &round == &plan.rounds.back();
    TRAFMAT_CO_ASSIGN(const std::vector<Rankers> results,
                      co_await shards.exchange_totals(round, is_last_round));
    co_await run_on_rankings(context, results.size() * options.top_count, [&] {
      for (const Rankers& result : results) {
        for (const Axis axis : kAxes) {
          rankers[axis].merge_ranker(result[axis]);
        }
      }
      if (is_last_round) {
        evaluation.summary = make_summary(links, rankers, options);
      }
    });
  }
  co_return evaluation;
}

}  // namespace trafmat
