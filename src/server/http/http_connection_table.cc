#include "server/http/http_connection_table.h"

#include <boost/asio/post.hpp>

namespace trafmat {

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
  TimePoint earliest_time = TimePoint::max();
  for (Entry& entry : entries_) {
    if (const TimePoint time = entry.connection->idle_time;
        !entry.is_evicted && time < earliest_time) {
      earliest_time = time;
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
