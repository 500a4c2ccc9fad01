#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/future.h"
#include "feed_protocol/leader_channel.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// The RPC addresses of the newest placement that any channel of a process has seen. Thread-safe.
class NodeAddressCache {
 public:
  [[nodiscard]] std::vector<std::string> get_addresses() const {
    const std::lock_guard lock(mutex_);
    return addresses_;
  }
  void set_addresses(std::vector<std::string> addresses) {
    const std::lock_guard lock(mutex_);
    addresses_ = std::move(addresses);
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> addresses_;
};

// Reaches a feed's leader from outside the cluster, by asking the nodes in turn where it is. While
// only other nodes are reachable, one of them forwards the calls.
class CollectorChannel final : public LeaderChannel {
 public:
  // `node_addresses` must not be empty.
  CollectorChannel(
      RpcClient& client, std::vector<std::string> node_addresses, FeedId feed,
      std::shared_ptr<NodeAddressCache> address_cache = std::make_shared<NodeAddressCache>())
      : client_(client),
        configured_addresses_(std::move(node_addresses)),
        address_cache_(std::move(address_cache)),
        feed_(feed),
        node_index_(feed) {
    update_node_addresses();
  }

  [[nodiscard]] PartLayoutPtr get_part_layout() const override { return layout_; }
  Task<Result<RpcPayload>> send_to_node(const PartNode& node, const Call& call) override;
  Task<Status> refresh_leader() override;

 private:
  using Probe = Future<RpcResult<wire::FindFeedLeaderResponse>>;

  Task<Result<RpcPayload>> send_to_leader(const Call& call) override;
  [[nodiscard]] std::uint64_t get_leader_generation() const override { return generation_; }

  struct LookupAnswer {
    std::string address;
    RpcResult<wire::FindFeedLeaderResponse> response;
  };

  [[nodiscard]] const std::string& select_lookup_address();
  // Asks one node, and then others while none has answered. Returns the first result.
  Task<LookupAnswer> send_hedged_lookup(Duration timeout);
  // Fails the calls to the nodes that have stopped accepting parts since `previous`. Their parts go
  // elsewhere at once, instead of filling a slow link for seconds.
  void abandon_excluded_nodes(const PartLayout& previous);
  Task<Status> query_next_node();
  void update_node_addresses();
  // Applies the results of the last probes of the leader and the relay, and starts the next ones.
  void update_relay();
  [[nodiscard]] Probe start_probe(const std::string& address);

  RpcClient& client_;
  std::vector<std::string> configured_addresses_;
  std::shared_ptr<NodeAddressCache> address_cache_;
  std::vector<std::string> node_addresses_;  // The union of both.
  FeedId feed_;
  std::size_t node_index_;  // The first of the nodes that lookups rotate among.
  std::size_t lookup_count_ = 0;
  std::uint32_t failed_lookup_count_ = 0;  // Since the last successful one.

  std::string leader_address_;
  PartLayoutPtr layout_ = std::make_shared<const PartLayout>();
  TimePoint placement_time_;
  std::uint64_t generation_ = 0;

  std::string relay_address_;      // Empty while the leader is called directly.
  std::string responder_address_;  // Of the last lookup that succeeded during the probes.
  std::optional<Probe> leader_probe_;
  std::optional<Probe> relay_probe_;
  TimePoint probe_time_;
  Executor executor_;  // Set by the first lookup.

  // Concurrent calls share the newest lookup.
  std::optional<Future<Status>> lookup_;
  TimePoint lookup_time_;
};

}  // namespace trafmat
