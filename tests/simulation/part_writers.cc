#include "simulation/part_writers.h"

#include <memory>
#include <utility>

#include "block/frame/parity.h"
#include "common/tile_runs.h"
#include "storage/parts/part_placement.h"
#include "storage/parts/receipts.h"

namespace trafmat::simulation {
namespace {

constexpr std::uint32_t kPartBytes = 1000;
constexpr Duration kHedgeDelay = 300ms;

class FrameWrite : public std::enable_shared_from_this<FrameWrite> {
 public:
  FrameWrite(PartCluster& cluster, OffsetRange valid, std::function<PartLeader&()> get_leader)
      : cluster_(cluster), valid_(valid), get_leader_(std::move(get_leader)) {}

  void start_writes() {
    Simulator& simulator = cluster_.simulator;
    for (const NodeId node : cluster_.placement->get_eligible_nodes()) {
      nodes_.push_back({.id = node, .weight = 1});
    }
    if (nodes_.size() < kMinGroupNodeCount || simulator.draw_boolean(0.15)) {
      return submit_frame();
    }
    for (std::size_t tile = 0; tile < kTileCount; ++tile) {
      nodes_[tile * nodes_.size() / kTileCount].tiles.set(tile);
    }
    nodes_ = cluster_.free_space
                 .adjust_weights(std::make_shared<const PartLayout>(PartLayout{.nodes = nodes_}),
                                 simulator.get_time())
                 ->nodes;
    std::vector<const PartNode*> nodes;
    for (const PartNode& node : nodes_) {
      node.weight > 0 ? nodes.push_back(&node)
                      : simulator.count_situation("disk avoided for lack of space");
      part_tiles_.push_back(node.tiles);
    }
    const FailureDomains domains(*cluster_.placement);
    if (get_group_capacity(nodes, domains) < kMinGroupNodeCount) {
      return submit_frame();
    }
    receipts_.set_attempt(simulator.draw_integer(1, UINT32_MAX));
    placement_.emplace(part_tiles_, nodes, domains, receipts_.attempt());
    receipts_.set_group_count(placement_->get_grouping().group_count);
    missing_count_ = placement_->get_grouping().get_part_count();
    for (std::uint32_t index = 0; index < placement_->get_grouping().get_part_count(); ++index) {
      receipts_.add_receipts();
      write_part(index, placement_->get_first_node(index).id);
    }
  }

 private:
  void write_part(std::uint32_t index, NodeId node) {
    const auto self = shared_from_this();
    cluster_.network.send_request<wire::PartReceipt>(
        kClientEndpoint, node, kHedgeDelay,
        [self, index, node](const Responder<wire::PartReceipt>& respond) {
          respond(self->store_part(index, node));
        },
        [self, index, node](const Result<wire::PartReceipt>& receipt) {
          FreeSpaceTable& table = self->cluster_.free_space;
          const TimePoint now = self->cluster_.simulator.get_time();
          receipt ? table.record_receipt(node, *receipt, now)
                  : table.record_refusal(node, receipt.error(), now);
          self->handle_receipt(index, receipt);
        });
  }

  // The parts are all zeros, and the first one has every packet.
  Result<wire::PartReceipt> store_part(std::uint32_t index, NodeId node) {
    PartNodeState& state = cluster_.nodes[node];
    if (!state.holder) {
      return Error{ErrorCode::kUnavailable, "down"};
    }
    const bool is_parity = placement_->get_grouping().is_parity(index);
    const PartId id{0, valid_.begin, receipts_.attempt(), index};
    if (!is_parity || cluster_.defect != PartDefect::kUnwrittenParity) {
      TRAFMAT_TRY(state.store_part({id, valid_.end, kPartBytes, is_parity}));
    }
    wire::PartReceipt receipt;
    receipt.set_node(node);
    receipt.set_byte_count(kPartBytes);
    receipt.set_is_nearly_full(cluster_.simulator.get_time() < state.nearly_full_end);
    receipt.set_usable_bytes((receipt.is_nearly_full() ? 1 : 100) * std::uint64_t{kPartBytes});
    receipt.set_linear_fingerprint(std::string(sizeof(LinearFingerprint), '\0'));
    if (!is_parity) {
      receipt.set_tiles(encode_tile_runs(part_tiles_[index]));
      for (std::uint64_t begin = valid_.begin; begin < valid_.end;
           begin += get_window_size(kMinLevel)) {
        receipt.add_slice_packet_counts(index == 0 ? get_window_size(kMinLevel) : 0);
      }
    }
    sign_receipt(id, valid_.end, state.incarnation, receipt);
    return receipt;
  }

  void handle_receipt(std::uint32_t index, const Result<wire::PartReceipt>& receipt) {
    if (receipt) {
      *receipts_.mutable_receipts(static_cast<int>(index)) = *receipt;
      if (--missing_count_ == 0) {
        submit_frame();
      }
    } else if (const PartNode* node = placement_->choose_next_node(index)) {
      cluster_.simulator.count_situation("part written elsewhere");
      write_part(index, node->id);
    }
  }

  void submit_frame() {
    Simulator& simulator = cluster_.simulator;
    if (simulator.draw_boolean(0.1)) {
      return simulator.count_situation("writer died before its manifest");
    }
    simulator.schedule_event(
        simulator.draw_duration(simulator.draw_element({50ms, 50ms, 3000ms, 10000ms})),
        [self = shared_from_this()] {
          self->get_leader_().submit_frame(self->valid_, self->receipts_);
        });
  }

  PartCluster& cluster_;
  const OffsetRange valid_;
  const std::function<PartLeader&()> get_leader_;
  std::vector<PartNode> nodes_;
  std::vector<TileSet> part_tiles_;
  std::optional<PartPlacement> placement_;
  wire::FrameReceipts receipts_;
  std::uint32_t missing_count_ = 0;
};

}  // namespace

void start_frame_write(PartCluster& cluster, std::uint64_t valid_begin,
                       std::function<PartLeader&()> get_leader) {
  const std::uint64_t packet_count = cluster.simulator.draw_integer(1, 3) << kMinLevel;
  std::make_shared<FrameWrite>(cluster, OffsetRange{valid_begin, valid_begin + packet_count},
                               std::move(get_leader))
      ->start_writes();
}

}  // namespace trafmat::simulation
