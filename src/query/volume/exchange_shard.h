#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/summary.h"
#include "matrix/top_selector.h"
#include "query/execute/shard_base.h"
#include "query/volume/volume_selection.h"

namespace trafmat {

// Sends the totals of every key of a volume through the evaluator's exchange. Their weight takes
// the place of the packets. Sources and destinations have their own axes, and services take both.
// The scan reads only a sample, and all rounds together take one pass.
class VolumeExchangeShard final : public ShardBase {
 public:
  // `dimensions` has either only Dimension::kService, or one or both of the others.
  // options.count_unique_addresses must be set, so that the exchange selects every key.
  VolumeExchangeShard(std::vector<LayerPtr> layers, const QueryOptions& options,
                      std::vector<Dimension> dimensions, JobContext context,
                      Deferral* deferral = nullptr);

  // The link count of the report is only an estimate of the size of the messages.
  Task<Result<ShardReport>> scan_links() override;
  [[nodiscard]] Weight get_weight() const override { return options_.weight; }

 private:
  Task<Status> encode_totals(const ExchangeRound& round, MessageSink add_messages) override;
  Status encode_volume(
      const VolumePtr& volume, const ExchangeRound& round,
      const std::function<void(Axis, const std::vector<TotalsMessages>&)>& add_messages);

  const std::vector<LayerPtr> layers_;
  const QueryOptions options_;
  const std::vector<Dimension> dimensions_;
  const VolumeSelection selection_;
  std::vector<VolumePtr> parts_;  // One for each job.
};

// Returns the keys that the exchange of such shards has ranked for `dimension`, and their values.
[[nodiscard]] std::vector<RankedKey> get_exchanged_keys(const Summary& summary,
                                                        Dimension dimension);

}  // namespace trafmat
