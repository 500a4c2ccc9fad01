#include "server/http/http_connection_table.h"

#include <boost/asio/post.hpp>
#include <chrono>
#include <utility>

namespace trafmat {
namespace {

// Younger connections are evicted last, oldest first. Among long polls, one whose first request has
// not been read yet would otherwise be the only idle one, and the next new connection would close
// it.
constexpr Duration kFirstRequestTime = std::chrono::seconds(1);

}  // namespace

std::shared_ptr<AcceptedConnection> HttpConnectionTable::add_connection(Stream stream) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= max_connection_count_ && !evict_idle_connection()) {
    return nullptr;
  }
  const auto entry = entries_.emplace(entries_.end());
  const auto remove_entry = [this, entry](AcceptedConnection* connection) {
    const std::unique_ptr<AcceptedConnection> owner(connection);
    const std::lock_guard removal_lock(mutex_);
    entries_.erase(entry);
    connection_count_.Decrement();
  };
  std::shared_ptr<AcceptedConnection> connection(new AcceptedConnection(std::move(stream)),
                                                 remove_entry);
  *entry = {connection, connection.get()};
  connection_count_.Increment();
  return connection;
}

bool HttpConnectionTable::evict_idle_connection() {
  Entry* victim = nullptr;
  const TimePoint now = Clock::now();
  std::pair<bool, TimePoint> lowest_rank{true, TimePoint::max()};
  for (Entry& entry : entries_) {
    const TimePoint time = entry.connection->idle_time;
    const bool is_young = now < entry.accept_time + kFirstRequestTime;
    const std::pair rank(is_young, is_young ? entry.accept_time : time);
    if (!entry.is_evicted && time != TimePoint::max() && rank < lowest_rank) {
      lowest_rank = rank;
      victim = &entry;
    }
  }
  if (victim == nullptr) {
    return false;
  }
  victim->is_evicted = true;
  // A stream moves to another event loop only from its first one.
  asio::post(victim->connection->first_executor, [owner = victim->owner] {
    if (const std::shared_ptr<AcceptedConnection> connection = owner.lock()) {
      asio::post(connection->stream.get_executor(), [connection] { connection->stream.close(); });
    }
  });
  return true;
}

}  // namespace trafmat
