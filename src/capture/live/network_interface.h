#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "capture/live/drop_estimator.h"
#include "capture/live/link_state.h"
#include "common/file.h"
#include "common/result.h"

namespace trafmat {

// Returns whether `name` is a network interface or the pseudo-interface "any".
[[nodiscard]] bool is_network_interface(const std::string& name);

// A network interface, or all of them.
class NetworkInterface {
 public:
  // Fails if the interface is down, or merges packets in a way that a capture cannot undo.
  static Result<NetworkInterface> open_for_capture(const std::string& name);

  // 0 for "any".
  [[nodiscard]] int get_index() const { return index_; }

  // Fails if the interface was deleted.
  Status check_existence() const;

  // Returns the increases since the previous call. The first call only sets their start.
  [[nodiscard]] DropCounts take_drop_counts();

  // Returns the number of times that the link has lost its carrier since the previous call. The
  // first call includes an outage that had begun before the interface was opened.
  [[nodiscard]] std::uint64_t take_carrier_loss_count();

 private:
  FileDescriptor control_socket_;
  int index_ = 0;
  std::map<int, LinkState> link_states_;  // Of the previous take_drop_counts().
  std::uint32_t backlog_drop_counter_ = 0;
  FileDescriptor netlink_socket_;
  std::uint32_t carrier_loss_counter_ = 0;
};

}  // namespace trafmat
