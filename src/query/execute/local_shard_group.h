#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "query/execute/shard.h"
#include "query/execute/shard_group.h"
#include "query/execute/totals_reducer.h"

namespace trafmat {

// A matrix that is a single shard in this process.
class LocalShardGroup final : public ShardGroup {
 public:
  LocalShardGroup(std::vector<LayerPtr> layers, const QueryOptions& options, JobContext context,
                  ScanCache* cache = nullptr, const Cut& cut = {})
      : LocalShardGroup(
            std::make_unique<Shard>(std::move(layers), options, context, nullptr, cache, cut),
            options, context) {}
  LocalShardGroup(std::unique_ptr<ShardBase> shard, const QueryOptions& options, JobContext context)
      : shard_(std::move(shard)), options_(options), context_(context) {}

  Task<Result<std::vector<ShardReport>>> scan_shards() override {
    std::vector<ShardReport> reports(1);
    TRAFMAT_CO_ASSIGN(reports.front(), co_await shard_->scan_links());
    co_return reports;
  }

  Task<Result<std::vector<Rankers>>> exchange_totals(const ExchangeRound& round,
                                                     bool /*is_last_round*/) override {
    MemoryReservation reservation;
    if (const std::size_t byte_count = shard_->estimate_round_bytes(round);
        byte_count > kMaxImmediateRoundBytes) {
      TRAFMAT_CO_ASSIGN(reservation,
                        co_await context_.memory.reserve(byte_count, kEvaluationMemoryTimeout));
    }
    TRAFMAT_CO_ASSIGN(auto messages,
                      co_await shard_->collect_totals(round, std::move(reservation)));
    std::vector<Rankers> results = {make_rankers(options_.top_count)};
    TRAFMAT_CO_ASSIGN(results.front(), co_await reduce_totals(std::move(messages.front()), options_,
                                                              context_, shard_->get_weight()));
    co_return results;
  }

  Task<bool> try_release_shards() override { co_return true; }

 private:
  std::unique_ptr<ShardBase> shard_;
  QueryOptions options_;
  JobContext context_;
};

}  // namespace trafmat
