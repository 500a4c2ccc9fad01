#include "query/jobs/job_layers.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "common/text.h"
#include "layers/cascade/layer_key.h"
#include "protocol/conversions.h"
#include "query/jobs/external_sum.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr Duration kSessionTimeout = std::chrono::seconds(20);
// How long an evaluation waits for the coordinator to assign the tiles that it asks for.
constexpr Duration kAssignmentTimeout = std::chrono::seconds(10);
// A node is at most this many steps ahead of the slowest, so that one scan serves all owners.
constexpr std::uint64_t kMaxLeadingStepCount = 2;
// An evaluation reads a slice of every run for each key range.
constexpr std::size_t kMaxRunCount = 128;
constexpr std::size_t kIndexBudgetDivisor = 4;

Cut trim_partial_windows(Cut cut) {
  for (FeedRange& entry : cut) {
    entry.range = get_whole_windows(entry.range);
  }
  return cut;
}

}  // namespace

std::uint64_t count_step_packets(const Cut& cut) {
  return count_packets(trim_partial_windows(cut));
}

// The sum of a job's cut in one set of tiles.
struct JobLayerSource::Load {
  TileSet tiles;
  std::vector<ExternalSum> sums;  // Parallel to the cut.
  // Steps take the feeds in turn, oldest packets first, because retention deletes those first.
  std::uint64_t step_index = 0;
  std::uint64_t loaded_packet_count = 0;
  bool is_complete = false;
};

struct JobLayerSource::Session {
  Cut cut;  // Without partial windows.
  int step_level = 0;
  WorkContextPtr context;
  TimePoint expiry_time;
  std::uint64_t max_packet_count = 0;  // A load pauses once it has this many.
  // Their tiles are disjoint. A node has several if it has taken over tiles during the job.
  std::vector<std::shared_ptr<Load>> loads;
  std::optional<Error> error;  // Pauses the steps until the coordinator has received it.
  Notifier changed;

  // Returns the union of the loads' tiles that are within `tiles`.
  [[nodiscard]] TileSet get_tiles_within(const TileSet& tiles) const {
    TileSet covered_tiles;
    for (const auto& load : loads) {
      covered_tiles |= is_subset(load->tiles, tiles) ? load->tiles : TileSet();
    }
    return covered_tiles;
  }

  // Returns the incomplete load with the fewest packets, or null.
  [[nodiscard]] std::shared_ptr<Load> find_slowest_load() const {
    std::shared_ptr<Load> slowest;
    for (const auto& load : loads) {
      if (!load->is_complete &&
          (!slowest || load->loaded_packet_count < slowest->loaded_packet_count)) {
        slowest = load;
      }
    }
    return slowest;
  }

  [[nodiscard]] FeedRange get_step(std::uint64_t step_index) const {
    const auto& [feed, range] = cut[step_index % cut.size()];
    const std::uint64_t window_index = (range.begin >> step_level) + (step_index / cut.size());
    return {feed, intersect_ranges(range, get_window_range(step_level, window_index))};
  }

  [[nodiscard]] std::size_t get_index_bytes() const {
    std::size_t byte_count = 0;
    for (const auto& load : loads) {
      for (const ExternalSum& sum : load->sums) {
        byte_count += sum.get_index_bytes();
      }
    }
    return byte_count;
  }
};

JobLayerSource::JobLayerSource(ServiceContext& context, ClusterView& cluster, LayerSource& source,
                               const std::filesystem::path& spill_directory,
                               const std::function<std::uint64_t()>& get_reserved_bytes)
    : source_(source),
      executor_(context.runtime.get_next_executor()),
      spills_(spill_directory,
              [this, get_reserved_bytes] {
                return get_reserved_bytes() + spills_.get_spilled_bytes();
              }),
      context_{context.workers, context.memory, Priority::kBackgroundQuery, &spills_},
      spilled_bytes_(context.metrics.get_gauge("range_job_spilled_bytes",
                                               "Spill files of long time ranges.")) {
  cluster.get_rpc_server().register_handler(kLoadRangeMethod, executor_, [this](auto request) {
    return handle_load(std::move(request.message));
  });
}

void JobLayerSource::pin_placement(JobId job, PlacementPtr placement) {
  const std::lock_guard lock(mutex_);
  placements_.erase(job);
  if (placement) {
    placements_[job] = std::move(placement);
  }
}

PlacementPtr JobLayerSource::find_previous_owners(const Cut& cut) const {
  std::unique_lock lock(mutex_);
  if (const auto entry = placements_.find(get_work_attributes().principal);
      entry != placements_.end()) {
    return entry->second;
  }
  lock.unlock();
  return source_.find_previous_owners(cut);
}

JobLayerSource::SessionPtr JobLayerSource::find_session(JobId job) const {
  const std::lock_guard lock(mutex_);
  const auto entry = sessions_.find(job);
  return entry == sessions_.end() ? nullptr : entry->second;
}

Task<Result<Layers>> JobLayerSource::acquire_layers_until(Cut cut, TileSet tiles, Priority priority,
                                                          const Future<bool>& cancellation) {
  SessionPtr session = find_session(get_work_attributes().principal);
  if (!session) {
    return source_.acquire_layers_until(std::move(cut), tiles, priority, cancellation);
  }
  return run_on(executor_,
                acquire_job_layers(std::move(session), std::move(cut), tiles, cancellation));
}

Task<Result<Layers>> JobLayerSource::acquire_job_layers(SessionPtr session, Cut cut, TileSet tiles,
                                                        Future<bool> cancellation) {
  // A drill-down asks for single feeds, and a relay separately for the partial windows.
  std::vector<std::size_t> feed_indexes;
  Cut first_ends;
  Cut last_ends;
  for (const auto& [feed, range] : cut) {
    const FeedRange whole{feed, get_whole_windows(range)};
    const auto entry = std::ranges::lower_bound(session->cut, whole);
    if (whole.range.empty() || entry == session->cut.end() || *entry != whole) {
      first_ends.push_back({feed, range});
      continue;
    }
    feed_indexes.push_back(entry - session->cut.begin());
    first_ends.push_back({feed, {range.begin, whole.range.begin}});
    last_ends.push_back({feed, {whole.range.end, range.end}});
  }

  const TimePoint assignment_deadline = Clock::now() + kAssignmentTimeout;
  const auto is_assigned = [&] { return session->get_tiles_within(tiles) == tiles; };
  while (!feed_indexes.empty() && (!is_assigned() || session->find_slowest_load())) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (cancellation.is_ready() || session->context->is_cancelled() ||
        (!is_assigned() && Clock::now() >= assignment_deadline)) {
      co_return make_error(ErrorCode::kUnavailable, "this node has not loaded the job's tiles");
    }
    co_await session->changed.wait_for(kLoadPollInterval);
  }
  Layers layers;
  for (const auto& load : session->loads) {
    for (const std::size_t index : feed_indexes) {
      if (is_subset(load->tiles, tiles)) {
        std::ranges::move(load->sums[index].get_layers(), std::back_inserter(layers));
      }
    }
  }
  for (Cut* ends : {&first_ends, &last_ends}) {
    std::erase_if(*ends, [](const FeedRange& entry) { return entry.range.empty(); });
    TRAFMAT_CO_ASSIGN(Layers end_layers, co_await source_.acquire_layers_until(
                                             *ends, tiles, context_.priority, cancellation));
    std::ranges::move(end_layers, std::back_inserter(layers));
  }
  co_return layers;
}

Task<RpcResult<wire::RangeLoadResponse>> JobLayerSource::handle_load(
    wire::RangeLoadRequest request) {
  SessionPtr session = find_session(request.job_id());
  if (request.ends_job()) {
    if (session) {
      session->context->cancel();
      session->changed.notify_all();
    }
    co_return wire::RangeLoadResponse();
  }
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.tiles()));
  if (request.step_level() < kSplitLevel || request.step_level() > 31) {
    co_return make_error(ErrorCode::kInvalidArgument, "step_level={} must be in [{}, 31]",
                         request.step_level(), kSplitLevel);
  }
  session = session ? session : start_session(request);
  const std::uint64_t step_size = get_window_size(session->step_level);
  session->expiry_time = Clock::now() + kSessionTimeout;
  session->max_packet_count = request.slowest_packet_count() + (kMaxLeadingStepCount * step_size);
  std::erase_if(session->loads, [&](const auto& load) { return !is_subset(load->tiles, tiles); });
  if (const TileSet new_tiles = tiles & ~session->get_tiles_within(tiles); new_tiles.any()) {
    session->loads.push_back(std::make_shared<Load>(
        Load{new_tiles, std::vector(session->cut.size(), ExternalSum(context_))}));
  }
  session->changed.notify_all();

  const TimePoint deadline = Clock::now() + kLoadPollInterval;
  std::shared_ptr<Load> slowest;
  while ((slowest = session->find_slowest_load()) && !session->error &&
         slowest->loaded_packet_count < request.slowest_packet_count() + step_size &&
         Clock::now() < deadline) {
    co_await session->changed.wait_until(deadline);
  }
  if (const std::optional<Error> error = std::exchange(session->error, std::nullopt)) {
    co_return *error;
  }
  wire::RangeLoadResponse response;
  response.set_loaded_packet_count(slowest ? slowest->loaded_packet_count
                                           : count_packets(session->cut));
  response.set_is_complete(!slowest);
  co_return response;
}

JobLayerSource::SessionPtr JobLayerSource::start_session(const wire::RangeLoadRequest& request) {
  const auto session = std::make_shared<Session>();
  session->cut = trim_partial_windows(from_wire(request.cut()));
  session->step_level = static_cast<int>(request.step_level());
  session->context = WorkContext::create({.principal = request.job_id()});
  session->expiry_time = Clock::now() + kSessionTimeout;
  {
    const std::lock_guard lock(mutex_);
    sessions_[request.job_id()] = session;
  }
  spawn_task(executor_, expire_session(request.job_id(), session));
  spawn_task(bind_work_context(executor_, session->context), run_steps(session));
  return session;
}

Task<> JobLayerSource::expire_session(JobId job, SessionPtr session) {
  while (!session->context->is_cancelled() && Clock::now() < session->expiry_time) {
    spilled_bytes_.Set(static_cast<double>(spills_.get_spilled_bytes()));
    co_await session->changed.wait_until(session->expiry_time);
  }
  session->context->cancel();
  session->loads.clear();
  session->changed.notify_all();
  {
    const std::lock_guard lock(mutex_);
    sessions_.erase(job);
  }
  // A step or an evaluation can still hold layers.
  std::uint64_t previous_bytes = 0;
  do {
    previous_bytes = spills_.get_spilled_bytes();
    co_await sleep_for(kSessionTimeout / 4);
    spilled_bytes_.Set(static_cast<double>(spills_.get_spilled_bytes()));
  } while (spills_.get_spilled_bytes() < previous_bytes);
}

Task<> JobLayerSource::run_steps(SessionPtr session) {
  while (!session->context->is_cancelled()) {
    const std::shared_ptr<Load> load = session->find_slowest_load();
    if (!load || session->error || load->loaded_packet_count >= session->max_packet_count) {
      co_await session->changed.wait();
      continue;
    }
    Status status =
        co_await running_steps_.run_task(1, run_step(*session, *load), context_.priority);
    if (!status && status.error().code == ErrorCode::kDiskFull) {
      status = make_error(ErrorCode::kTooLarge,
                          "the links of the time range exceed half of a node's free disk space; "
                          "select a shorter range or fewer feeds: {}",
                          status.error().message);
    }
    if (!status) {
      session->error = status.error();
    }
    session->changed.notify_all();
  }
}

Task<Status> JobLayerSource::run_step(const Session& session, Load& load) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  TRAFMAT_CO_TRY(check_index_bytes(session));
  if (load.loaded_packet_count == count_packets(session.cut)) {
    for (ExternalSum& sum : load.sums) {
      TRAFMAT_CO_TRY(
          co_await sum.limit_runs(std::max<std::size_t>(kMaxRunCount / load.sums.size(), 1)));
    }
    load.is_complete = true;
    co_return Status{};
  }
  while (session.get_step(load.step_index).range.empty()) {
    ++load.step_index;
  }
  const Cut step = {session.get_step(load.step_index)};
  TRAFMAT_CO_ASSIGN(Layers layers,
                    co_await source_.acquire_layers(step, load.tiles, context_.priority));
  TRAFMAT_CO_TRY(
      co_await load.sums[load.step_index % load.sums.size()].add_layers(std::move(layers)));
  ++load.step_index;
  load.loaded_packet_count += count_packets(step);
  co_return Status{};
}

Status JobLayerSource::check_index_bytes(const Session& session) const {
  const std::size_t max_bytes = context_.memory.get_limit_bytes() / kIndexBudgetDivisor;
  const std::size_t own_bytes = session.get_index_bytes();
  if (own_bytes > max_bytes) {
    return make_error(ErrorCode::kTooLarge,
                      "the index of the time range's links exceeds {} on one node; select a "
                      "shorter range or fewer feeds, or raise memory_limit",
                      format_byte_size(max_bytes));
  }
  // Only the larger jobs count, so the largest always continues.
  std::size_t total_bytes = 0;
  const std::lock_guard lock(mutex_);
  for (const auto& [job, other] : sessions_) {
    const std::size_t byte_count = other->get_index_bytes();
    total_bytes += byte_count >= own_bytes ? byte_count : 0;
  }
  if (total_bytes > max_bytes) {
    return make_error(ErrorCode::kOverloaded, "other long time ranges hold this node's memory");
  }
  return {};
}

}  // namespace trafmat
