#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "query/execute/shard.h"
#include "query/execute/shard_group.h"
#include "query/execute/totals_reducer.h"
#include "query/execute/wire_format.h"

namespace trafmat {

// The layers of each shard.
using ShardLayers = std::vector<std::vector<LayerPtr>>;

// Shards in one process. Every message passes through its wire format.
class SimulatedShardGroup final : public ShardGroup {
 public:
  SimulatedShardGroup(const ShardLayers& shards, const QueryOptions& options, JobContext context,
                      std::uint64_t max_round_entry_count = UINT64_MAX, ScanCache* cache = nullptr)
      : options_(options), max_round_entry_count_(max_round_entry_count), context_(context) {
    for (const std::vector<LayerPtr>& layers : shards) {
      shards_.emplace_back(layers, options, context, nullptr, cache);
    }
  }

  Task<Result<std::vector<ShardReport>>> scan_shards() override {
    std::vector<ShardReport> reports;
    for (Shard& shard : shards_) {
      TRAFMAT_CO_ASSIGN(ShardReport report, co_await shard.scan_links());
      report.max_round_entry_count = std::min(report.max_round_entry_count, max_round_entry_count_);
      const wire::EvaluationScanResponse response = encode_shard_report(report);
      byte_count_ += response.ByteSizeLong();
      reports.push_back(decode_shard_report(response).value());
    }
    co_return reports;
  }

  Task<Result<std::vector<Rankers>>> exchange_totals(const ExchangeRound& round,
                                                     bool /*is_last_round*/) override {
    TRAFMAT_CHECK(round.get_reducer_count() <= shards_.size());
    const ExchangeRound decoded = decode_exchange_round(encode_exchange_round(round)).value();
    std::vector<TotalsMessages> inputs(round.get_reducer_count());
    for (Shard& shard : shards_) {
      TRAFMAT_CO_ASSIGN(const auto outputs, co_await shard.collect_totals(decoded, {}));
      for (std::size_t reducer = 0; reducer < inputs.size(); ++reducer) {
        std::ranges::copy(outputs[reducer], std::back_inserter(inputs[reducer]));
      }
    }
    std::vector<Rankers> results;
    for (const TotalsMessages& messages : inputs) {
      for (const SharedBytes& message : messages) {
        byte_count_ += message.size();
      }
      TRAFMAT_CO_ASSIGN(const auto rankers, co_await reduce_totals(messages, options_, context_));
      results.push_back(decode_rankers(encode_rankers(rankers), options_.top_count).value());
    }
    co_return results;
  }

  Task<bool> try_release_shards() override { co_return !requires_exchange_; }

  void require_exchange() { requires_exchange_ = true; }

  // Of the reports and totals so far.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  QueryOptions options_;
  std::uint64_t max_round_entry_count_;
  JobContext context_;
  std::deque<Shard> shards_;
  std::size_t byte_count_ = 0;
  bool requires_exchange_ = false;
};

}  // namespace trafmat
