#pragma once

#include <atomic>
#include <cstddef>
#include <list>
#include <memory>
#include <mutex>

#include "common/metrics.h"
#include "rpc/stream.h"

namespace trafmat {

struct AcceptedConnection {
  explicit AcceptedConnection(Stream accepted) : stream(std::move(accepted)) {}

  Stream stream;
  const Executor first_executor = stream.get_executor();
  // When the server last began to wait for the client. TimePoint::max() prevents an eviction.
  std::atomic<TimePoint> idle_time = Clock::now();
};

// Bounds the open HTTP connections. A new one replaces the one that has been idle longest, so
// clients that only hold connections cannot lock others out. Thread-safe.
class HttpConnectionTable {
 public:
  HttpConnectionTable(std::size_t max_connection_count, prometheus::Gauge& connection_count)
      : max_connection_count_(max_connection_count), connection_count_(connection_count) {}

  // Returns null, and closes `stream`, if the table is full and no connection is idle. The entry
  // lasts until the result is destroyed.
  [[nodiscard]] std::shared_ptr<AcceptedConnection> add_connection(Stream stream);

 private:
  struct Entry {
    std::weak_ptr<AcceptedConnection> owner;
    AcceptedConnection* connection = nullptr;  // Valid while the entry exists.
    bool is_evicted = false;
    TimePoint accept_time = Clock::now();
  };

  // Requires mutex_.
  [[nodiscard]] bool evict_idle_connection();

  const std::size_t max_connection_count_;
  prometheus::Gauge& connection_count_;
  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace trafmat
