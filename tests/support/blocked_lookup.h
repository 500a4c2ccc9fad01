#pragma once

#include <cstddef>
#include <string>

namespace trafmat {

// Replaces getaddrinfo for one new host name. Its lookups block until this object is destroyed, or
// for 60 s, and then fail. After set_address(), they return that address at once instead. At most
// one object may exist at a time.
class BlockedLookup {
 public:
  BlockedLookup();
  ~BlockedLookup();

  // `address` must outlast the lookups. With nullptr, later lookups block again.
  static void set_address(const char* address);

  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] static std::size_t get_started_count();
  [[nodiscard]] static std::size_t get_finished_count();

 private:
  std::string host_;
};

}  // namespace trafmat
