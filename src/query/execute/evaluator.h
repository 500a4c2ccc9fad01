#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/async.h"
#include "common/cut.h"
#include "common/result.h"
#include "common/service_context.h"
#include "common/summary.h"

namespace trafmat {

class ClusterView;
class LayerSource;
enum class Dimension : std::uint8_t;

// A shard is late after `delay` plus `delay_factor` times the time in which most others answered.
struct HedgeConfig {
  int delay_factor = 2;
  Duration delay = std::chrono::milliseconds(150);
  Duration background_delay = std::chrono::seconds(1);  // While no analyst waits.
};

struct EvaluatorConfig {
  HedgeConfig hedging;
  // A reducer fetches about this much from each shard at a time.
  std::size_t fetch_page_bytes = std::size_t{4} << 20;
  // Tile owners hold no layer for a shorter range.
  std::uint64_t min_tiled_range_packets = std::uint64_t{1} << 20;
  // A cut goes to the tile owners if they hold more than this many of its packets each. Calling
  // them all for a smaller cut costs more than reading it from the log.
  std::uint64_t min_owner_packets = std::uint64_t{1} << 18;
  // A cut that is read from the log gets one node for this many packets per worker thread.
  std::uint64_t log_packets_per_worker = std::uint64_t{1} << 22;
  // With cells, the holders evaluate a cut of split frames unless it has more than this many
  // packets for each owner that they replace. The owners have its layers, but each takes a call.
  std::uint64_t max_held_packets_per_owner = std::uint64_t{1} << 16;
  // Holders that keep layers decode no parts, and take this many times as many packets.
  std::uint64_t kept_layer_factor = 4;
  // The coordinator collects such a cut of one row, and of at most this many packets, itself.
  std::uint64_t max_collected_packets = std::uint64_t{1} << 20;
  // A relay takes over the links of its members if they have fewer than this on average.
  std::size_t min_shard_link_count = std::size_t{1} << 14;
  // How long a failed attempt waits for the cluster to mark a node down and reassign its tiles.
  Duration placement_timeout = std::chrono::seconds(1);
  // Limits the scan and each round of a distributed evaluation, and the time for its retries after
  // failures. After a timeout, an evaluation that is still awaited restarts with twice the value.
  Duration timeout = std::chrono::seconds(60);
};

// Computes the exact metrics of any cut, from any node.
class Evaluator {
 public:
  virtual ~Evaluator() = default;

  virtual void start() {}

  // Each range of `cut` must be committed, and its ends must be multiples of 2^kMinLevel or frame
  // ends. A Summary is always complete for `cut`: if a node fails or is late, others evaluate its
  // tiles. Returns kInvalidArgument for options out of range, kExpired for a range below
  // the retention floor, or a retryable error. Nothing is cached or shared between calls, and the
  // caller limits their number. Callable from any thread.
  virtual Task<Result<Summary>> evaluate(Cut cut, QueryOptions options, Priority priority) = 0;

  // As evaluate(), for the totals of a VolumeExchangeShard. Requires feature version 5.
  virtual Task<Result<Summary>> exchange_volume(Cut cut, QueryOptions options,
                                                std::vector<Dimension> dimensions,
                                                Priority priority) = 0;
};

// Registers the RPC handlers, so every node needs one. The references must outlive the result.
[[nodiscard]] std::unique_ptr<Evaluator> make_evaluator(ServiceContext& context,
                                                        EvaluatorConfig config,
                                                        ClusterView& cluster, LayerSource& layers);

}  // namespace trafmat
