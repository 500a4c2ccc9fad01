#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "rpc/listener.h"

namespace trafmat {

// Forwards connections from a free loopback port to `target_address`. Stop `runtime` before
// destroying it.
class TcpProxy {
 public:
  TcpProxy(Runtime& runtime, std::string target_address);

  [[nodiscard]] const std::string& get_address() const { return listener_.get_address(); }

  // While blocked, data and connection closures are withheld, as in a network partition.
  void set_blocked(bool is_blocked) { is_blocked_ = is_blocked; }

  // Delays each read's data by a random time up to `delay`, as the queue of a saturated link does.
  void set_max_delay(Duration delay) { max_delay_ = delay; }

 private:
  Task<> forward_connection(Stream client);
  Task<> copy_bytes(std::shared_ptr<Stream> source, std::shared_ptr<Stream> target);
  Task<> wait_until_unblocked();

  Listener listener_;
  std::string target_address_;
  std::atomic<bool> is_blocked_ = false;
  std::atomic<Duration> max_delay_ = Duration::zero();
};

}  // namespace trafmat
