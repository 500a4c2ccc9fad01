#include "layers/cascade/rebuilder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <chrono>
#include <utility>
#include <vector>

namespace trafmat {
namespace {

// Before a pass, so that the announcements of one failure share it. Doubles after a failure.
constexpr Duration kMinPassDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxPassDelay = std::chrono::seconds(1);

}  // namespace

Rebuilder::Rebuilder(ServiceContext& context, const TileConfig& config, Executor executor,
                     LayerStore& store, Compactor& compactor, LayerLoader& loader,
                     const FeedPositions& positions)
    : executor_(std::move(executor)),
      store_(store),
      loader_(loader),
      positions_(positions),
      repartitioner_(context, config, executor_, store, compactor),
      rebuilds_(context.metrics.get_counter("tile_rebuilds_total", "Finished tile rebuilds.")) {}

void Rebuilder::request_rebuild() {
  const std::lock_guard lock(mutex_);
  needs_pass_ = true;
  if (!is_rebuilding_.exchange(true)) {
    asio::post(executor_, [this] {
      // No query is more urgent, so a step keeps its principal when one joins it.
      const WorkContextPtr context =
          WorkContext::create({Priority::kUrgentQuery, kRebuildPrincipal});
      spawn_task(bind_work_context(executor_, context), run_passes());
    });
  }
}

bool Rebuilder::continue_rebuild() {
  const std::lock_guard lock(mutex_);
  return is_rebuilding_ = needs_pass_.load();
}

Task<> Rebuilder::run_passes() {
  const TimePoint start_time = Clock::now();
  for (Duration delay = kMinPassDelay; continue_rebuild();) {
    co_await sleep_for(delay);
    needs_pass_ = false;
    const Status status = co_await run_pass();
    if (!status.ok()) {
      // The delay grows with each failure, so a lasting failure is reported only a few times.
      spdlog::log(delay < kMaxPassDelay ? spdlog::level::info : spdlog::level::debug,
                  "tile rebuild is incomplete: {}", status.error().message);
      // Without memory or spill space, another pass would only drop the layers again. A pass
      // reads newest first, so only older windows remain after an expired one.
      if (const ErrorCode code = status.error().code;
          code != ErrorCode::kDiskFull && code != ErrorCode::kExpired) {
        needs_pass_ = true;
      }
    }
    repartitioner_.request_pass();
    delay = status.ok() ? kMinPassDelay : std::min(2 * delay, kMaxPassDelay);
  }
  if (positions_.get_packet_count() != 0) {
    rebuilds_.Increment();
    spdlog::info("tile rebuild finished after {:.2f} s", to_seconds(Clock::now() - start_time));
  }
}

Task<Status> Rebuilder::run_pass() {
  const TileSet tiles = store_.get_owned_tiles();
  std::vector<LayerKey> keys;
  for (const auto& [feed, range] : positions_.list_required_ranges()) {
    keys.push_back({feed, range, tiles});
  }
  // A further move ends the pass, so that the remaining ranges are scanned once for both moves.
  const KeyPredicate is_needed = [&](const LayerKey& key) {
    return tiles == store_.get_owned_tiles() && positions_.is_required(key);
  };
  co_return co_await loader_.prefetch_layers(std::move(keys), is_needed);
}

}  // namespace trafmat
