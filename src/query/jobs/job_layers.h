#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "common/service_context.h"
#include "common/weighted_semaphore.h"
#include "control/cluster_view.h"
#include "layers/cascade/spill_directory.h"
#include "layers/layer_source.h"
#include "protocol/range_job.pb.h"
#include "query/execute/job_context.h"

namespace trafmat {

// A job's id is the principal of its work context, which reaches every node that works for it.
using JobId = PrincipalId;

inline constexpr RpcMethod<wire::RangeLoadRequest, wire::RangeLoadResponse> kLoadRangeMethod{
    "range_job.load", TrafficClass::kBulk};

// A node answers kLoadRangeMethod after its next step, or after this time.
inline constexpr Duration kLoadPollInterval = std::chrono::seconds(1);

// Returns the number of packets that the steps of a job load. The rest of `cut` is in the partial
// windows at the ends of its ranges.
[[nodiscard]] std::uint64_t count_step_packets(const Cut& cut);

// A node's part of all range jobs. It sums their cuts step by step into spill files, and supplies
// those sums to the jobs' evaluations. All other work passes through to `source`. Thread-safe.
class JobLayerSource final : public LayerSource {
 public:
  // Registers an RPC handler. The spill files take at most half of the space that is free beyond
  // `get_reserved_bytes()`.
  JobLayerSource(ServiceContext& context, ClusterView& cluster, LayerSource& source,
                 const std::filesystem::path& spill_directory,
                 const std::function<std::uint64_t()>& get_reserved_bytes);

  // Makes this node's evaluations for `job` use the tile owners of `placement`, unless it is null.
  void pin_placement(JobId job, PlacementPtr placement);

  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles,
                                                     Priority priority) override {
    return acquire_layers_until(std::move(cut), tiles, priority, {});
  }
  Task<Result<std::vector<LayerPtr>>> acquire_layers_until(
      Cut cut, TileSet tiles, Priority priority, const Future<bool>& cancellation) override;
  [[nodiscard]] std::optional<std::uint32_t> find_part_row(const FeedRange& entry) const override {
    return source_.find_part_row(entry);
  }
  [[nodiscard]] PlacementPtr find_previous_owners(const Cut& cut) const override;

  [[nodiscard]] std::size_t count_split_ranges(const Cut& cut) const override {
    return source_.count_split_ranges(cut);
  }
  [[nodiscard]] bool is_mirrored(const Cut& cut) const override { return source_.is_mirrored(cut); }
  [[nodiscard]] bool is_fully_mirrored(const Cut& cut) const override {
    return source_.is_fully_mirrored(cut);
  }
  [[nodiscard]] std::shared_ptr<void> track_evaluation(const Cut& cut, bool is_costly) override {
    return source_.track_evaluation(cut, is_costly);
  }
  [[nodiscard]] bool should_defer_background_work() const override {
    return source_.should_defer_background_work();
  }
  [[nodiscard]] SpillDirectory* get_evaluation_spills() override {
    return source_.get_evaluation_spills();
  }

 private:
  struct Load;
  struct Session;
  using SessionPtr = std::shared_ptr<Session>;

  [[nodiscard]] SessionPtr find_session(JobId job) const;

  // These run on executor_.
  Task<RpcResult<wire::RangeLoadResponse>> handle_load(wire::RangeLoadRequest request);
  SessionPtr start_session(const wire::RangeLoadRequest& request);
  Task<> expire_session(JobId job, SessionPtr session);
  Task<> run_steps(SessionPtr session);
  Task<Status> run_step(const Session& session, Load& load);
  Status check_index_bytes(const Session& session) const;
  Task<Result<std::vector<LayerPtr>>> acquire_job_layers(SessionPtr session, Cut cut, TileSet tiles,
                                                         Future<bool> cancellation);

  LayerSource& source_;
  const Executor executor_;
  SpillDirectory spills_;
  const JobContext context_;
  WeightedSemaphore running_steps_{1};  // So the memory does not grow with the number of jobs.
  prometheus::Gauge& spilled_bytes_;

  mutable std::mutex mutex_;  // Guards the two maps. A Session is confined to executor_.
  std::map<JobId, SessionPtr> sessions_;
  std::map<JobId, PlacementPtr> placements_;
};

}  // namespace trafmat
