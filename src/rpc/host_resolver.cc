#include "rpc/host_resolver.h"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <csignal>
#include <map>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>

#include "common/future.h"

namespace trafmat {
namespace {

using asio::ip::tcp;

// A working name server answers within this, so a changed address applies to the next connection.
constexpr Duration kRefreshTimeout = std::chrono::milliseconds(100);

using Lookup = Future<Result<EndpointList>>;  // With port 0.

struct HostEntry {
  Lookup lookup;  // The latest one.
  TimePoint start_time;
  EndpointList known_endpoints;  // Of the latest success before `lookup`.
};

// Can outlast main(), so it must use no static object.
void run_lookup(const std::string& host, const Lookup& lookup) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pthread_setname_np(pthread_self(), "resolver");
  asio::io_context context;
  boost::system::error_code error;
  const auto entries = tcp::resolver(context).resolve(host, "0", error);
  if (error) {
    lookup.set_value(make_error(ErrorCode::kUnavailable, "resolve {}: {}", host, error.message()));
  } else {
    lookup.set_value(EndpointList(entries.begin(), entries.end()));
  }
}

HostEntry find_or_start_lookup(const std::string& host, bool refreshes_known_host) {
  static std::mutex mutex;
  static std::map<std::string, HostEntry> entries;
  const std::lock_guard lock(mutex);
  const auto [iterator, is_new] = entries.try_emplace(host);
  HostEntry& entry = iterator->second;
  if (!is_new && !entry.lookup.is_ready()) {
    return entry;
  }
  if (!is_new && entry.lookup.get_value()) {
    entry.known_endpoints = *entry.lookup.get_value();
  }
  if (refreshes_known_host || entry.known_endpoints.empty()) {
    entry.lookup = Lookup();
    entry.start_time = Clock::now();
    try {
      std::thread(run_lookup, host, entry.lookup).detach();
    } catch (const std::system_error& error) {
      entry.lookup.set_value(make_error(
          ErrorCode::kUnavailable, "resolve {}: cannot start a thread: {}", host, error.what()));
    }
  }
  return entry;
}

std::optional<asio::ip::address> parse_ip_address(const std::string& host) {
  boost::system::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

}  // namespace

Task<Result<EndpointList>> resolve_address(HostPort address, TimePoint deadline) {
  if (const auto literal = parse_ip_address(address.host)) {
    co_return EndpointList{tcp::endpoint(*literal, address.port)};
  }
  const HostEntry entry = find_or_start_lookup(address.host, /*refreshes_known_host=*/true);
  EndpointList endpoints = entry.known_endpoints;
  const bool is_finished = co_await entry.lookup.wait_until(
      endpoints.empty() ? deadline : std::min(deadline, entry.start_time + kRefreshTimeout));
  if (is_finished && entry.lookup.get_value()) {
    endpoints = *entry.lookup.get_value();
  } else if (endpoints.empty()) {
    co_return is_finished ? entry.lookup.get_value().error()
                          : make_error(ErrorCode::kTimeout, "resolve {}: timed out", address.host);
  }
  for (tcp::endpoint& endpoint : endpoints) {
    endpoint.port(address.port);
  }
  co_return endpoints;
}

void prefetch_address(const std::string& address) {
  if (const auto parsed = parse_host_port(address); parsed && !parse_ip_address(parsed->host)) {
    find_or_start_lookup(parsed->host, /*refreshes_known_host=*/false);
  }
}

}  // namespace trafmat
