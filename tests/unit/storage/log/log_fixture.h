#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <optional>

#include "support/log_cluster.h"
#include "support/test_utilities.h"
#include "unit/storage/log/test_records.h"

namespace trafmat {

// Writes and checks log 0 of a cluster with real sockets, disks and etcd.
class LogFixture : public testing::Test {
 protected:
  LogFixture();

  void start_cluster(std::uint32_t node_count);

  // Appends from the committed tail, through any failures, until the log has `record_count`.
  void append_until(std::uint64_t record_count);

  // Expects that `node` reads exactly the records [begin, end) at their positions.
  void expect_records(NodeId node, std::uint64_t begin, std::uint64_t end);

  [[nodiscard]] LogStatus get_status();
  [[nodiscard]] bool wait_until_repaired();

  // Whether the disk of `node` has the first `record_count` records intact.
  [[nodiscard]] bool stores_all_records(NodeId node, std::uint64_t record_count);

  // Inverts one payload byte of record `index` in every file of `directory` that has it.
  static void corrupt_record(const std::filesystem::path& directory, std::uint64_t index);

  template <typename Function>
  auto call_logs(NodeId node, Function function) {
    return cluster_->get_node(node).run_blocking(function(*cluster_->get_log_node(node).logs));
  }

  // Repeats a call that fails because a leader is being replaced.
  template <typename Function>
  auto call_until_available(Function function) {
    decltype(function()) result;
    EXPECT_TRUE(wait_until([&] {
      result = function();
      return result.ok() || !is_retryable(result.error().code);
    }));
    return result;
  }

  Result<Boundary> find_boundary(NodeId node, std::uint64_t valid_offset);

  LogClusterOptions options_;
  RecordPattern pattern_;
  std::optional<LogCluster> cluster_;
};

}  // namespace trafmat
