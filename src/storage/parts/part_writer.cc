#include "storage/parts/part_writer.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include "block/frame/frame_part.h"
#include "block/frame/parity.h"
#include "common/notifier.h"
#include "common/phase_trace.h"
#include "common/random_id.h"
#include "storage/parts/part_placement.h"
#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

constexpr Duration kWriteTimeout = std::chrono::seconds(15);
// A write is late once it has taken kPartHedgeDelay longer than this many times the median of its
// frame. A load that slows every node therefore causes no further writes. Without a token of the
// budget or a spare node in its group, it is late only after kMaxPartDelay.
constexpr int kHedgeFactor = 3;
constexpr PeerService kService = PeerService::kPartWrite;
constexpr std::uint64_t kFrameSamplePeriod = 21;
// A node that has refused a write gets the next one after this time.
constexpr Duration kSuspensionTime = std::chrono::milliseconds(500);

// Returns `data_parts` followed by the parity parts of each group.
Attachments append_parity(std::span<const SharedBytes> data_parts, const PartGrouping& grouping) {
  Attachments parts(data_parts.begin(), data_parts.end());
  for (std::uint32_t group = 0; group < grouping.group_count; ++group) {
    Attachments members;
    for (const std::uint32_t index : grouping.list_members(group)) {
      if (!grouping.is_parity(index)) {
        members.push_back(data_parts[index]);
      }
    }
    std::ranges::move(compute_parity(members), std::back_inserter(parts));
  }
  return parts;
}

}  // namespace

// The writes of one grouping of one frame.
class PartWriter::Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(std::shared_ptr<State> state, PartLayoutPtr layout, PartPlacement placement,
          OffsetRange valid, std::uint64_t number, Attachments parts)
      : state_(std::move(state)),
        layout_(std::move(layout)),
        placement_(std::move(placement)),
        valid_(valid),
        parts_(std::move(parts)),
        has_receipt_(parts_.size()),
        missing_count_(parts_.size()) {
    receipts_.set_attempt(number);
    receipts_.set_group_count(placement_.get_grouping().group_count);
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      receipts_.add_receipts();
    }
  }

  // Fails if a part needs another node and its group has none left.
  Task<Result<wire::FrameReceipts>> run() {
    executor_ = co_await asio::this_coro::executor;
    start_time_ = Clock::now();
    for (std::uint32_t index = 0; index < parts_.size(); ++index) {
      start_write(index, placement_.get_first_node(index));
    }
    while (missing_count_ > 0 && !failure_) {
      if (!co_await changed_.wait_until(get_hedge_time())) {
        replace_late_writes();
      }
    }
    parts_.clear();
    if (missing_count_ > 0) {
      co_return *failure_;
    }
    report_delays();
    co_return std::move(receipts_);
  }

 private:
  struct Write {
    std::uint32_t index = 0;
    NodeId node = 0;
    TimePoint start_time;
    std::optional<TimePoint> end_time;
    Duration max_delay = kPartHedgeDelay;
    bool is_late = false;
  };

  void start_write(std::uint32_t index, const PartNode& node) {
    wire::WritePartRequest request;
    *request.mutable_id() = to_wire(PartId{state_->feed, valid_.begin, receipts_.attempt(), index});
    request.set_valid_end(valid_.end);
    request.set_is_parity(placement_.get_grouping().is_parity(index));
    writes_.push_back({index, node.id, Clock::now()});
    spawn_task(executor_,
               finish_write(shared_from_this(), writes_.size() - 1,
                            state_->transport(node, request,
                                              {kWriteTimeout, {parts_[index]}, state_->feed})));
  }

  static Task<> finish_write(std::shared_ptr<Attempt> self, std::size_t write_index,
                             Task<RpcResult<wire::PartReceipt>> call) {
    self->record_response(write_index, co_await std::move(call));
  }

  void record_response(std::size_t write_index, RpcResult<wire::PartReceipt> response) {
    writes_[write_index].end_time = Clock::now();
    const Write write = writes_[write_index];
    if (write.is_late) {
      state_->health.remove_overdue_call(write.node, kService);
    }
    if (response.ok()) {
      state_->health.get_budget(kService).record_success();
      state_->free_space.record_receipt(write.node, response->message, Clock::now());
    } else {
      state_->free_space.record_refusal(write.node, response.error(), Clock::now());
      state_->health.avoid_peer(write.node, kService, Clock::now() + kSuspensionTime);
    }
    if (parts_.empty() || has_receipt_[write.index]) {
      return;
    }
    if (response.ok()) {
      add_receipt(write.index, std::move(response->message));
      if (missing_count_ == 0) {
        trace_.add_value("last_node", write.node);
      }
    } else if (!write.is_late) {
      replace_write(write.index, response.error());
    }
  }

  void add_receipt(std::uint32_t index, wire::PartReceipt receipt) {
    *receipts_.mutable_receipts(static_cast<int>(index)) = std::move(receipt);
    has_receipt_[index] = true;
    if (--missing_count_ == parts_.size() / 2) {
      trace_.end_phase("half");
      median_time_ = Clock::now() - start_time_;
      changed_.notify_all();
    } else if (missing_count_ == 0) {
      trace_.end_phase("last");
      changed_.notify_all();
    } else if (missing_count_ == parts_.size() / 10) {
      trace_.end_phase("ninety_percent");
    }
  }

  [[nodiscard]] bool is_awaited(const Write& write) const {
    return !write.end_time && !write.is_late && !has_receipt_[write.index];
  }

  // No write is late until half of the receipts have arrived.
  [[nodiscard]] TimePoint get_late_time(const Write& write) const {
    return median_time_ ? write.start_time + write.max_delay + (kHedgeFactor * *median_time_)
                        : TimePoint::max();
  }

  [[nodiscard]] TimePoint get_hedge_time() const {
    TimePoint time = TimePoint::max();
    for (const Write& write : writes_) {
      time = is_awaited(write) ? std::min(time, get_late_time(write)) : time;
    }
    return time;
  }

  void replace_late_writes() {
    std::vector<Write> late_writes;
    std::vector<std::size_t> hedged_indexes;  // In writes_.
    for (Write& write : writes_) {
      if (!is_awaited(write) || get_late_time(write) > Clock::now()) {
        continue;
      }
      if (std::exchange(write.max_delay, kMaxPartDelay) == kMaxPartDelay) {
        late_writes.push_back(mark_late(write));
      } else {
        hedged_indexes.push_back(&write - writes_.data());
      }
    }
    for (const std::size_t write_index : hedged_indexes) {
      if (state_->health.get_budget(kService).try_spend() &&
          try_next_node(writes_[write_index].index)) {
        mark_late(writes_[write_index]);
      }
    }
    for (const Write& write : late_writes) {
      replace_write(write.index,
                    make_error(ErrorCode::kUnavailable, "node={} is late", write.node));
    }
  }

  // The node gets no further part from this process until it has answered.
  const Write& mark_late(Write& write) {
    write.is_late = true;
    state_->health.add_overdue_call(write.node, kService, write.start_time);
    return write;
  }

  [[nodiscard]] bool try_next_node(std::uint32_t index) {
    while (const PartNode* const node = placement_.choose_next_node(index)) {
      if (state_->is_usable(*node)) {
        start_write(index, *node);
        return true;
      }
    }
    return false;
  }

  void replace_write(std::uint32_t index, const Error& cause) {
    if (!try_next_node(index)) {
      failure_ = cause;
    }
    changed_.notify_all();
  }

  void report_delays() {
    const TimePoint now = Clock::now();
    const auto report_delay = [&](NodeId node, Duration duration) {
      float& seconds = (*receipts_.mutable_delay_seconds())[node];
      seconds = std::max(seconds, static_cast<float>(to_seconds(duration - *median_time_)));
    };
    for (const Write& write : writes_) {
      report_delay(write.node, write.end_time.value_or(now) - write.start_time);
    }
    for (const PartNode& node : layout_->nodes) {
      if (const std::optional<TimePoint> time =
              state_->health.find_overdue_time(node.id, kService)) {
        report_delay(node.id, now - *time);
      }
    }
  }

  const std::shared_ptr<State> state_;
  const PartLayoutPtr layout_;  // Owns the nodes of placement_.
  PartPlacement placement_;
  const OffsetRange valid_;
  Attachments parts_;  // Empty once the attempt has ended.
  Executor executor_;
  TimePoint start_time_;

  std::vector<Write> writes_;  // Oldest first.
  wire::FrameReceipts receipts_;
  std::vector<bool> has_receipt_;
  std::size_t missing_count_;
  std::optional<Duration> median_time_;  // Until half of the receipts had arrived.
  std::optional<Error> failure_;
  Notifier changed_;
  PhaseTrace trace_{"parts", kFrameSamplePeriod};
};

bool PartWriter::State::is_usable(const PartNode& node) const {
  return node.weight > 0 &&
         health.get_state(node.id, kService, Clock::now()) == PeerState::kHealthy;
}

PartWriter::PartWriter(ServiceContext& context, FeedId feed, PartTransport transport)
    : workers_(context.workers),
      state_(std::make_shared<State>(State{feed, std::move(transport), context.peer_health})) {
  random_.seed(generate_random_id());
}

Task<Result<wire::FrameReceipts>> PartWriter::write_parts(
    PartLayoutPtr layout, std::span<const SharedBytes> split_parts) {
  // The order decides the groups. With a fixed one, the few nodes that share a group with a failed
  // node would serve all reads of its rebuild.
  Attachments shuffled_parts(split_parts.begin(), split_parts.end());
  std::ranges::shuffle(shuffled_parts, random_);
  std::vector<TileSet> shuffled_tiles;
  OffsetRange valid;
  for (const SharedBytes& bytes : shuffled_parts) {
    TRAFMAT_CO_ASSIGN(const PartView part, PartView::parse(bytes.span()));
    shuffled_tiles.push_back(part.tiles);
    valid = part.valid;
  }
  Attachments data_parts;
  std::vector<TileSet> part_tiles;
  for (const std::size_t index : order_parts_by_domain(shuffled_tiles, *layout)) {
    data_parts.push_back(std::move(shuffled_parts[index]));
    part_tiles.push_back(shuffled_tiles[index]);
  }
  layout = state_->free_space.adjust_weights(std::move(layout), Clock::now());
  // A failed attempt excludes a node from the next one, whose groups are therefore narrower.
  std::vector<const PartNode*> nodes;
  for (const PartNode& node : layout->nodes) {
    nodes.push_back(&node);
  }
  for (std::string cause = "none";;) {
    std::erase_if(nodes, [&](const PartNode* node) { return !state_->is_usable(*node); });
    if (get_group_capacity(nodes, layout->domains) < kMinGroupNodeCount) {
      co_return make_error(ErrorCode::kUnavailable, "only {} nodes accept parts; last error: {}",
                           nodes.size(), cause);
    }
    const std::uint64_t number = random_();
    PartPlacement placement(part_tiles, nodes, layout->domains, number);
    Attachments parts = co_await workers_.run(
        Priority::kIngest, [&] { return append_parity(data_parts, placement.get_grouping()); });
    const auto attempt = std::make_shared<Attempt>(state_, layout, std::move(placement), valid,
                                                   number, std::move(parts));
    Result<wire::FrameReceipts> receipts = co_await attempt->run();
    if (receipts.ok()) {
      co_return receipts;
    }
    cause = receipts.error().message;
  }
}

}  // namespace trafmat
