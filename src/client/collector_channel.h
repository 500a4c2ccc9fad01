#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/future.h"
#include "ingest/leader_channel.h"

namespace trafmat {

// Reaches a feed's leader from outside the cluster, by asking the nodes in turn where it is.
class CollectorChannel final : public LeaderChannel {
 public:
  // `node_addresses` must not be empty.
  CollectorChannel(RpcClient& client, std::vector<std::string> node_addresses, FeedId feed)
      : client_(client),
        node_addresses_(std::move(node_addresses)),
        feed_(feed),
        node_index_(feed) {}

  [[nodiscard]] PartLayoutPtr get_part_layout() const override { return layout_; }
  Task<Result<RpcPayload>> send_to_node(const PartNode& node, const Call& call) override;
  Task<Status> refresh_leader() override;

 private:
  Task<Result<RpcPayload>> send_to_leader(const Call& call) override;
  [[nodiscard]] std::uint64_t get_leader_generation() const override { return generation_; }

  [[nodiscard]] const std::string& select_lookup_address();
  // Fails the calls to the nodes that have stopped accepting parts since `previous`. Their parts go
  // elsewhere at once, instead of filling a slow link for seconds.
  void abandon_excluded_nodes(const PartLayout& previous);
  Task<Status> query_next_node();

  RpcClient& client_;
  std::vector<std::string> node_addresses_;
  FeedId feed_;
  std::size_t node_index_;  // The first of the nodes that lookups rotate among.
  std::size_t lookup_count_ = 0;
  std::uint32_t failed_lookup_count_ = 0;  // Since the last successful one.

  std::string leader_address_;
  PartLayoutPtr layout_ = std::make_shared<const PartLayout>();
  TimePoint placement_time_;
  std::uint64_t generation_ = 0;

  // Concurrent calls share the newest lookup.
  std::optional<Future<Status>> lookup_;
  TimePoint lookup_time_;
};

}  // namespace trafmat
