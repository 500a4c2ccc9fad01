#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/service_context.h"
#include "control/admin_request.h"
#include "control/cluster_config.h"
#include "control/metadata/etcd_client.h"
#include "control/placement/placement.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace trafmat {

struct ClusterViewStatus {
  bool is_joined = false;  // The cluster is formed and lists this process as up.
  bool is_etcd_reachable = false;
  std::size_t outgoing_connection_count = 0;
  bool has_etcd_lost_data = false;
};

// One node's membership in the cluster: its identity, the current Placement, failure detection
// and calls to other nodes. Thread-safe after start().
//
// Startup order: RpcServer::listen(), this constructor, initialize(), the services' constructors,
// RpcServer::start(), start(), the services' start().
class ClusterView {
 public:
  struct Callbacks {
    // Saves get_placement() and get_etcd_history() on the node's disk.
    std::function<Task<Status>()> save_membership = []() -> Task<Status> { co_return Status{}; };
    // This process can never rejoin: etcd was restored or rebuilt, this node was removed, or the
    // cluster's feature version is not supported.
    std::function<void(const Error&)> on_superseded = [](const Error&) {};
  };

  ClusterView(ServiceContext& context, ClusterConfig config, RpcServer& server);
  ~ClusterView();

  // Reads the cluster's identity and placement from etcd, creating them if etcd is empty. Returns
  // kConflict if the key fingerprint or cluster id differs, etcd lacks config.saved_history,
  // this node was removed, or the feature version is not supported. Call it again after a retryable
  // error, which means that etcd is unreachable.
  Task<Status> initialize();

  // Call it between initialize() and RpcServer::start(). After a downgrade of this node, it
  // prevents a raise to a feature version that only the previous process supported. Fails like
  // initialize().
  Task<Status> record_downgrade();

  // Joins the cluster in the background, and rejoins whenever this node was marked down.
  void start();

  // This process commits no further placement, so it marks no node down.
  void stop_placement_changes();

  // Replaces the callbacks, which run on the control loop.
  void set_callbacks(Callbacks callbacks);

  [[nodiscard]] NodeId get_node_id() const;
  [[nodiscard]] Incarnation get_incarnation() const;
  [[nodiscard]] std::uint64_t get_cluster_id() const;  // Random and never 0.
  [[nodiscard]] const ClusterConfig& get_config() const;
  [[nodiscard]] ClusterViewStatus get_status() const;
  [[nodiscard]] RpcServer& get_rpc_server();
  // Keys under "/trafmat/cluster/" and "/trafmat/history/" belong to this class. The client has a
  // HistoryGuard, so its requests fail on an emptied, restored or rebuilt etcd.
  [[nodiscard]] EtcdClient& get_etcd();
  // The newest state of etcd that this process has seen.
  [[nodiscard]] EtcdHistory get_etcd_history() const;

  // Every time that a node stores, or compares with a stored one, comes from this ClusterClock.
  [[nodiscard]] UnixMicros get_cluster_time() const;
  [[nodiscard]] bool is_cluster_time_confirmed() const;
  [[nodiscard]] bool has_clock_agreement() const;
  [[nodiscard]] UnixMicros get_max_published_time() const;
  void record_published_time(UnixMicros time);

  // Never null. Versions only increase, and some may be skipped.
  [[nodiscard]] PlacementPtr get_placement() const;

  // After success, get_placement() includes every change that was committed before this call.
  Task<Status> refresh_placement();

  // Returns the current placement once its version exceeds `known_version`, or at `deadline`.
  Task<PlacementPtr> wait_for_placement(std::uint64_t known_version,
                                        TimePoint deadline = TimePoint::max());

  // Calls `callback` on `executor` with the current placement and then with each newer one.
  void subscribe(const Executor& executor, std::function<void(PlacementPtr)> callback);

  // Asks for an immediate check of `node`, which is marked down only if the check fails too.
  // Cheap enough to call after every failed call.
  void report_unresponsive(NodeId node);

  // This process's table, in which every call() is recorded.
  [[nodiscard]] PeerHealth& get_peer_health();

  // Returns the state of `node`, which is kFailed if it is marked down, and probes it if it has not
  // responded lately. Call it every kPeerCheckInterval while waiting for `node`.
  PeerState check_peer(NodeId node, PeerService service);

  // Call it when this node's takeover of `log` has failed for lack of the copies on `members`.
  // Assigns the log to a node that reaches a member that this node does not, if there is one.
  Task<Status> hand_over_log(LogId log, std::vector<NodeId> members);

  // As RpcClient::call: the request is queued before this returns. A call to this node bypasses
  // the network. Pending calls fail with kUnavailable when their node is marked down, and so do
  // later ones unless options.allows_down_node is set.
  template <typename Request, typename Response>
  Task<RpcResult<Response>> call(NodeId node, const RpcMethod<Request, Response>& method,
                                 const Request& request, CallOptions options = {}) {
    RpcPayload payload = serialize_payload(request, std::move(options.attachments));
    return RpcClient::parse_response<Response>(
        send_request(node, method.name, method.traffic_class, std::move(payload), options));
  }

  // As call(), for work of unbounded duration that a retry would only repeat. options.timeout
  // applies not to the call, but to pings that are sent on its connection meanwhile.
  template <typename Request, typename Response>
  Task<RpcResult<Response>> call_while_responsive(NodeId node,
                                                  const RpcMethod<Request, Response>& method,
                                                  const Request& request, CallOptions options) {
    RpcPayload payload = serialize_payload(request, std::move(options.attachments));
    return RpcClient::parse_response<Response>(send_monitored_request(
        node, method.name, method.traffic_class, std::move(payload), options));
  }

  // As call(), for a serialized request. See RpcClient::send_request.
  Task<Result<RpcPayload>> send_request(NodeId node, std::string_view method_name,
                                        TrafficClass traffic_class, RpcPayload request,
                                        const CallOptions& options);

  // Counts bytes that this node handled as the leader of `feed`.
  void record_feed_bytes(FeedId feed, std::size_t byte_count);
  // Counts the bytes of a whole frame or a data part that this node has committed.
  void record_frame_bytes(std::size_t byte_count);
  // Time one delivery from this node to the tile owner `owner`.
  void record_delivery_start(NodeId owner);
  void record_delivery_end(NodeId owner);
  // Counts how much longer than other nodes `owner` took to store its part of one frame.
  void record_part_delay(NodeId owner, double seconds);
  // While any node is recovering, only overloaded nodes are relieved, because that load is
  // temporary.
  void set_recovering(bool is_recovering);
  // States for how long this node's disk has been stalled. It counts as the node's delay.
  void set_disk_delay(Duration delay);
  // A node that fails to write or read a spill file loses its tiles to nodes with writable disks.
  void set_disk_writable(bool is_writable);
  void record_spill_failure();
  // Planned tiles move to this node once they are among `tiles`. Initially all tiles are.
  void set_prepared_tiles(const TileSet& tiles);

  // Operator commands. Each is idempotent and returns once get_placement() reflects it, and the
  // responsive nodes have saved it. See prepare_admin_change for `request`.
  // Starting a node with a new id adds that node.
  Task<Status> add_feed(FeedId feed, std::optional<AdminRequest> request = {});
  Task<Status> retire_feed(FeedId feed, std::optional<AdminRequest> request = {});
  // Returns kConflict if fewer nodes than one replica group would remain.
  Task<Status> set_node_draining(NodeId node, bool is_draining,
                                 std::optional<AdminRequest> request = {});
  // Deletes a node from the placement. Returns kConflict unless it is draining and down.
  Task<Status> remove_node(NodeId node, std::optional<AdminRequest> request = {});
  // See apply_feature_version_raise.
  Task<Status> raise_feature_version(FeatureVersion version,
                                     std::optional<AdminRequest> request = {});

 private:
  struct State;

  Task<Result<RpcPayload>> send_monitored_request(NodeId node, std::string_view method_name,
                                                  TrafficClass traffic_class, RpcPayload request,
                                                  const CallOptions& options);

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
