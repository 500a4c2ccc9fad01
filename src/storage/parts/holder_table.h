#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "storage/log/log_config.h"
#include "storage/parts/audit_environment.h"

namespace trafmat {

// How often a feed's leader asks each node.
[[nodiscard]] Duration get_poll_interval(const Placement& placement);

// What a feed's leader knows about the nodes as holders of its parts. It sends the audit requests,
// and reports every change that can affect a group. Performs no I/O.
class HolderTable {
 public:
  struct Callbacks {
    // A node may have changed in a way that affects unsettled groups and recent frames. With
    // `affects_settled`, it affects settled groups too.
    std::function<void(bool affects_settled)> on_change;
    // A node may hold unneeded parts from this offset on.
    std::function<void(std::uint64_t valid_offset)> on_stray_parts;
    // Returns the offset below which all groups are settled.
    std::function<std::uint64_t()> get_settled_end;
  };

  HolderTable(FeedId feed, Epoch epoch, const LogConfig& config, AuditEnvironment& environment,
              Callbacks callbacks);

  void set_placement(PlacementPtr placement);
  [[nodiscard]] const Placement& get_placement() const { return *placement_; }
  [[nodiscard]] const FailureDomains& get_domains() const { return domains_; }
  [[nodiscard]] int get_required_tolerance() const;

  // Call it periodically. It notices lost nodes, and with `should_poll` asks the nodes that have
  // not been asked for a while or do not know the floor.
  void check_nodes(bool should_poll);

  // Asks all nodes for their checkpoints. `done` gets the end of the newest one if it still holds,
  // and otherwise 0. No request of this epoch carries a checkpoint before that.
  void adopt_checkpoint(std::function<void(std::uint64_t valid_end)> done);
  // `done` gets an entry for every node, which is valid only during the call.
  void list_parts(OffsetRange range, std::function<void(std::map<NodeId, HolderListing>)> done);
  void remove_parts(NodeId node, std::vector<PartId> parts, std::function<void()> done);

  // Records that a settled group, or a new one, of a frame that ends at `valid_end` uses `node`.
  void add_storing_node(NodeId node, std::uint64_t valid_end);
  [[nodiscard]] std::set<NodeId> list_storing_nodes() const;
  [[nodiscard]] std::size_t count_absent_storing_nodes() const;
  [[nodiscard]] HolderRole get_role(NodeId node) const;

  // Gives `node` no parts for LogConfig::exclusion_period.
  void exclude_target(NodeId node);
  // Whether some permanent node is excluded or full.
  [[nodiscard]] bool lacks_target() const;

 private:
  // A change of it can invalidate every earlier listing of the node.
  struct Condition {
    Incarnation incarnation = 0;
    std::uint64_t corrupt_count = 0;
    bool is_draining = false;
    bool is_lost = false;

    bool operator==(const Condition&) const = default;
  };

  struct Holder {
    Condition condition;
    std::optional<TimePoint> absent_since;
    bool is_unresponsive = false;
    bool is_polling = false;
    bool is_full = false;
    std::uint64_t unlisted_offset = 0;  // From here on, the node may have parts that no visit saw.
    std::uint64_t storing_end = 0;
    std::uint64_t announced_floor = 0;
    std::uint64_t last_counter = 0;  // Of the newest request that has ended.
    std::uint64_t answered_counter = 0;
    TimePoint contact_time;
    TimePoint excluded_until;
  };

  using Responses = std::map<NodeId, std::pair<Condition, AuditResponse>>;

  void call_holder(NodeId node, AuditRequest request,
                   std::function<void(std::optional<AuditResponse>)> done);
  // Passes on the responses of the nodes that are still present and unchanged at the end.
  void call_present_holders(const AuditRequest& request, std::function<void(Responses)> done);
  void record_response(NodeId node, const AuditResponse& response);
  void update_holder(NodeId node, Condition condition);
  void report_change(bool affects_settled);
  [[nodiscard]] bool is_storing(const Holder& holder) const;
  [[nodiscard]] bool accepts_parts(NodeId node) const;
  [[nodiscard]] std::uint64_t hash_conditions(const std::vector<NodeId>& nodes) const;

  const FeedId feed_;
  const LogConfig config_;
  AuditEnvironment& environment_;
  Callbacks callbacks_;
  RequestStamp stamp_;
  PlacementPtr placement_;
  FailureDomains domains_;            // Of placement_.
  std::map<NodeId, Holder> holders_;  // Keeps the nodes that have left the placement.
  bool sends_checkpoints_ = false;
};

}  // namespace trafmat
