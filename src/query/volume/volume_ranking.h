#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/async.h"
#include "protocol/volume.pb.h"
#include "query/execute/job_context.h"
#include "query/volume/marginal.h"

namespace trafmat {

struct VolumeQuery {
  QueryOptions options;               // Valid. All but count_unique_addresses apply.
  std::vector<Dimension> dimensions;  // Distinct, and at least one.
};

struct VolumeAnswer {
  VolumeCoverage coverage;       // Of all links, selected or not.
  std::uint64_t byte_count = 0;  // Of the selected links.
  // One for each dimension, ordered by value descending, then key ascending. That of a dimension
  // is empty unless the coverage includes every packet.
  std::vector<std::vector<KeyedVolume>> rankings;
};

// Sends a request to every shard of a matrix.
using VolumeShards =
    std::function<Task<Result<std::vector<wire::VolumeResponse>>>(wire::VolumeRequest request)>;

// Evaluates a VolumeExchangeShard for every shard of the same matrix.
using VolumeExchange = std::function<Task<Result<Summary>>(VolumeQuery query)>;

// Returns the exact rankings of a matrix of `packet_count` packets. Heavy-tailed traffic takes two
// requests. If no key stands out, as in a flood, an exchange of all totals finds the largest keys.
// At feature version 4, `exchange` is null, and all totals are read in pages instead. A request
// has at most `shard_count` responses.
Task<Result<VolumeAnswer>> rank_volume(VolumeShards shards, VolumeExchange exchange,
                                       VolumeQuery query, std::uint64_t packet_count,
                                       JobContext context, std::size_t shard_count = 1);

// As rank_volume(), for the sum of `layers` in this process.
Task<Result<VolumeAnswer>> rank_local_volume(std::vector<LayerPtr> layers, VolumeQuery query,
                                             std::uint64_t packet_count, WorkerPool& workers);

[[nodiscard]] Ranking convert_to_byte_ranking(const std::vector<KeyedVolume>& entries);

// The query for the fields of a Summary that depend on Weight::kBytes, and those fields.
[[nodiscard]] VolumeQuery make_byte_query(const QueryOptions& options);
[[nodiscard]] Summary make_byte_summary(const VolumeAnswer& answer);

// The cheapest query for the bytes of the links that the filters of `options` select.
[[nodiscard]] VolumeQuery make_total_query(QueryOptions options);

// Returns the Summary for Weight::kBytes, from that for packets and that of make_byte_summary().
[[nodiscard]] Summary combine_summaries(Summary packets, Summary bytes);

}  // namespace trafmat
