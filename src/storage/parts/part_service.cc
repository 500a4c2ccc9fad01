#include "storage/parts/part_service.h"

#include <algorithm>
#include <utility>

#include "common/single_flight.h"
#include "protocol/conversions.h"
#include "storage/log/maintenance/maintenance_pacer.h"
#include "storage/log/maintenance/rate_limiter.h"
#include "storage/parts/cluster_audit.h"
#include "storage/parts/part_cache.h"
#include "storage/parts/part_fetcher.h"
#include "storage/parts/part_layout.h"
#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

constexpr std::size_t kCacheShareDivisor = 8;
constexpr Duration kIndexChargeInterval = std::chrono::seconds(5);
constexpr Duration kStallReportInterval = std::chrono::milliseconds(250);
// A shorter disk operation is no reason to move the node's roles.
constexpr Duration kMinReportedStall = std::chrono::seconds(1);

// A refused reader computes the part without a token of its budget, so this outlasts a busy disk.
constexpr Duration kRequestedReadStallTimeout = std::chrono::seconds(3);

struct PartIdHash {
  std::size_t operator()(const PartId& id) const { return id.attempt + id.index; }
};
// Scrubbing and repair slow down while a job waits this long for the disk or a processor.
constexpr Duration kBusyDelay = std::chrono::milliseconds(50);

}  // namespace

class PartService::State {
 public:
  State(ServiceContext& context, const LogConfig& config, ClusterView& cluster, LogService& logs,
        PartStore& parts)
      : executor(context.runtime.get_next_executor()),
        memory(context.memory),
        workers(context.workers),
        cluster(cluster),
        store(parts),
        cache(context.memory, std::min(config.max_cache_bytes,
                                       context.memory.get_limit_bytes() / kCacheShareDivisor)),
        audit(config, context.workers, cluster, logs, parts,
              [this](ManifestPtr manifest) {
                return run_on(executor, verify_frame(std::move(manifest)));
              }),
        scrub_interval(config.scrub_interval),
        rate_factor(config.rate_factor),
        scrub_limiter(config.scrub_bytes_per_second, config.rate_factor),
        fetcher(context, cluster, executor, config.repair_delay) {}

  Task<Result<SharedBytes>> read_local_part(PartId id, Duration stall_timeout) {
    if (SharedBytes bytes = cache.find_part(id); !bytes.empty()) {
      co_return bytes;
    }
    co_return co_await run_unless_stalled(store.read_part(id), stall_timeout);
  }

  // A disk that is merely busy completes each read quickly, so its readers keep waiting.
  template <typename T>
  Task<Result<T>> run_unless_stalled(Task<Result<T>> task, Duration timeout) {
    const auto is_stalled = [&] { return store.get_read_stall_duration() >= timeout; };
    if (!is_stalled()) {
      const Future<Result<T>> result =
          start_task(co_await asio::this_coro::executor, std::move(task));
      do {
        if (co_await result.wait_for(kMaxPartDelay / 4)) {
          co_return std::move(result.get_value());
        }
      } while (!is_stalled());
    }
    co_return make_error(ErrorCode::kUnavailable, "the local disk does not complete its reads");
  }

  Task<Result<SharedBytes>> fetch_part(std::shared_ptr<const Manifest> manifest,
                                       std::uint32_t index) {
    co_return co_await fetches.run_task(manifest->get_part_id(index),
                                        fetcher.fetch_part(manifest, index));
  }

  // Reads the parts of all groups even after a failure, so that their holders find the damage.
  Task<Status> verify_frame(ManifestPtr manifest) {
    Status status;
    for (std::uint32_t index = 0; index < manifest->grouping.data_part_count; ++index) {
      if (const Result<SharedBytes> part = co_await fetch_part(manifest, index); !part) {
        status = part.error();
      }
    }
    co_return status;
  }

  Task<Result<SharedBytes>> read_requested_part(PartId id, std::uint64_t valid_end) {
    Result<SharedBytes> bytes = co_await read_local_part(id, kRequestedReadStallTimeout);
    if (const std::uint64_t floor = store.get_floor(id.feed); !bytes && valid_end <= floor) {
      co_return make_error(
          ErrorCode::kExpired,
          "the data has expired: retention deleted part {}, which is below valid_floor={}",
          format_part_id(id), floor);
    }
    co_return bytes;
  }

  Task<RpcResult<wire::ReadPartsResponse>> serve_reads(wire::ReadPartsRequest request) {
    if (std::cmp_greater(request.parts_size(), kMaxPartsPerRead)) {
      co_return make_error(ErrorCode::kInvalidArgument, "part_count={} exceeds the limit of {}",
                           request.parts_size(), kMaxPartsPerRead);
    }
    std::vector<Task<Result<SharedBytes>>> reads;
    for (const wire::ReadPartsRequest::Part& part : request.parts()) {
      reads.push_back(read_requested_part(from_wire(part.id()), part.valid_end()));
    }
    wire::ReadPartsResponse response;
    Attachments parts;
    for (Result<SharedBytes>& bytes : co_await gather_results(std::move(reads))) {
      if (!bytes) {
        wire::ReadPartsResponse::Failure& failure = *response.add_failures();
        failure.set_index(static_cast<std::uint32_t>(parts.size()));
        failure.set_error(std::string(get_error_name(bytes.error().code)));
        failure.set_message(bytes.error().message);
      }
      parts.push_back(bytes ? std::move(*bytes) : SharedBytes());
    }
    co_return RpcResponse<wire::ReadPartsResponse>(std::move(response), std::move(parts));
  }

  Task<RpcResult<wire::LocatePartsResponse>> serve_location(wire::LocatePartsRequest request) {
    PartSelection selection{.frames = {{request.feed(), from_wire(request.valid())}}};
    TRAFMAT_CO_ASSIGN(const PartPin pin, co_await store.pin_parts(std::move(selection)));
    wire::LocatePartsResponse response;
    for (const PartInfo& part : store.list_parts(request.feed(), from_wire(request.valid()))) {
      if (part.is_relocated) {
        *response.add_parts() = to_wire(part.id);
      }
    }
    co_return response;
  }

  Task<RpcResult<wire::PartAcknowledgement>> serve_repair(
      RpcRequest<wire::RepairPartRequest> request) {
    const std::uint32_t index = request.message.index();
    TRAFMAT_CO_ASSIGN(
        Manifest parsed,
        parse_manifest_record(request.attachments.empty() ? ByteSpan{}
                                                          : request.attachments.front().span()));
    const auto manifest = std::make_shared<const Manifest>(std::move(parsed));
    if (index >= manifest->parts.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "index={} must be below part_count={}",
                           index, manifest->parts.size());
    }
    const PlacementPtr placement = cluster.get_placement();
    const DiskSpace space{store.get_free_space().usable_bytes, store.get_file_bytes()};
    const auto may_return = [&](const ManifestEntry& part) {
      const NodeInfo* const node = placement->find_node(part.node);
      return node != nullptr && !node->is_up && !node->is_draining;
    };
    if (manifest->parts[index].node != cluster.get_node_id() &&
        !space.accepts_substitute_copies() && std::ranges::any_of(manifest->parts, may_return)) {
      co_return make_error(ErrorCode::kDiskFull, "the disk keeps free_bytes={} for ingest",
                           space.free_bytes);
    }
    TRAFMAT_CO_ASSIGN(SharedBytes bytes, co_await fetch_part(manifest, index));
    const PartInfo info{.id = manifest->get_part_id(index),
                        .valid_end = manifest->valid.end,
                        .byte_count = manifest->parts[index].byte_count,
                        .is_parity = manifest->grouping.is_parity(index),
                        .is_relocated = true};
    TRAFMAT_CO_TRY(co_await store.write_part(info, std::move(bytes)).wait());
    // The disk may have lost the previous copy because it fails every read.
    TRAFMAT_CO_TRY(co_await store.read_part(info.id));
    co_return wire::PartAcknowledgement();
  }

  // The index grows with the retained parts, so the caches must shrink.
  Task<> charge_index_periodically() {
    while (true) {
      const MemoryReservation reservation = memory.force_reserve(store.get_status().index_bytes);
      co_await sleep_for(kIndexChargeInterval);
    }
  }

  Task<> report_stalls_periodically() {
    while (true) {
      co_await sleep_for(kStallReportInterval);
      const Duration duration = store.get_stall_duration();
      cluster.set_disk_delay(duration >= kMinReportedStall ? duration : Duration::zero());
      cluster.set_disk_writable(duration < kMinReportedStall &&
                                store.get_free_space().usable_bytes > 0);
    }
  }

  Task<> pace_maintenance_periodically() {
    for (MaintenancePacer pacer;;) {
      co_await sleep_for(kStallReportInterval);
      const bool is_busy =
          std::max({store.get_stall_duration(), workers.get_queueing_delay(Priority::kIngest),
                    workers.get_queueing_delay(Priority::kQuery)}) >= kBusyDelay;
      *rate_factor = pacer.update_factor(store.get_file_bytes(), is_busy);
    }
  }

  Task<> scrub_periodically() {
    while (true) {
      co_await store.scrub_parts([this](std::uint64_t byte_count) {
        return scrub_limiter.charge_bytes(byte_count, Clock::now());
      });
      co_await sleep_for(scrub_interval);
    }
  }

  Executor executor;
  MemoryBudget& memory;
  WorkerPool& workers;
  ClusterView& cluster;
  PartStore& store;
  PartCache cache;
  ClusterAudit audit;
  // The rest is confined to `executor`.
  Duration scrub_interval;
  std::shared_ptr<std::atomic<double>> rate_factor;
  RateLimiter scrub_limiter;
  PartFetcher fetcher;
  SingleFlight<PartId, Result<SharedBytes>, PartIdHash> fetches;
};

PartService::PartService(ServiceContext& context, const LogConfig& config, ClusterView& cluster,
                         LogService& logs, PartStore& store)
    : state_(std::make_unique<State>(context, config, cluster, logs, store)) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kReadPartsMethod, [this](RpcRequest<wire::ReadPartsRequest> request) {
    return state_->serve_reads(std::move(request.message));
  });
  server.register_handler(kLocatePartsMethod, [this](RpcRequest<wire::LocatePartsRequest> request) {
    return state_->serve_location(std::move(request.message));
  });
  server.register_handler(kRepairPartMethod, state_->executor,
                          [this](RpcRequest<wire::RepairPartRequest> request) {
                            return state_->serve_repair(std::move(request));
                          });
}

PartService::~PartService() = default;

void PartService::start() {
  state_->audit.start(state_->executor);
  spawn_task(state_->executor, state_->scrub_periodically());
  spawn_task(state_->executor, state_->pace_maintenance_periodically());
  spawn_task(state_->executor, state_->charge_index_periodically());
  spawn_task(state_->executor, state_->report_stalls_periodically());
}

PartStore& PartService::get_store() { return state_->store; }

Task<Result<SharedBytes>> PartService::read_part(std::shared_ptr<const Manifest> manifest,
                                                 std::uint32_t index) {
  const PartId id = manifest->get_part_id(index);
  const ManifestEntry& entry = manifest->parts[index];
  if (SharedBytes cached = state_->cache.find_part(id); matches_entry(cached.span(), entry)) {
    co_return cached;
  }
  TRAFMAT_CO_ASSIGN(SharedBytes bytes,
                    co_await run_on(state_->executor, state_->fetch_part(manifest, index)));
  cache_part(id, bytes);
  co_return bytes;
}

Task<Result<SharedBytes>> PartService::read_local_part(PartId id) {
  return state_->read_local_part(id, kMaxPartDelay);
}

Task<Result<PartPin>> PartService::pin_local_parts(PartSelection selection) {
  return state_->run_unless_stalled(state_->store.pin_parts(std::move(selection)), kMaxPartDelay);
}

SharedBytes PartService::find_cached_part(const PartId& id) const {
  return state_->cache.find_part(id);
}

void PartService::cache_part(const PartId& id, SharedBytes bytes) {
  state_->cache.insert_part(id, std::move(bytes));
}

}  // namespace trafmat
