#include "rpc/host_resolver.h"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <csignal>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "common/future.h"

namespace trafmat {
namespace {

using asio::ip::tcp;

struct LookupResult {
  Result<EndpointList> endpoints;  // With port 0.
  TimePoint expiry_time = TimePoint::min();
};

// Can outlast main(), so it must use no static object.
void run_lookup(const std::string& host, const Future<LookupResult>& lookup) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pthread_setname_np(pthread_self(), "resolver");
  const TimePoint start_time = Clock::now();
  asio::io_context context;
  boost::system::error_code error;
  const auto entries = tcp::resolver(context).resolve(host, "0", error);
  if (error) {
    lookup.set_value(
        {make_error(ErrorCode::kUnavailable, "resolve {}: {}", host, error.message())});
    return;
  }
  // Cached for the duration of the lookup, so that a caller that timed out succeeds on its retry.
  const TimePoint end_time = Clock::now();
  lookup.set_value(
      {EndpointList(entries.begin(), entries.end()), end_time + (end_time - start_time)});
}

Future<LookupResult> find_or_start_lookup(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, Future<LookupResult>> lookups;
  const std::lock_guard lock(mutex);
  std::erase_if(lookups, [now = Clock::now()](const auto& entry) {
    return entry.second.is_ready() && entry.second.get_value().expiry_time <= now;
  });
  const auto [entry, is_new] = lookups.try_emplace(host);
  if (is_new) {
    try {
      std::thread(run_lookup, host, entry->second).detach();
    } catch (const std::system_error& error) {
      entry->second.set_value({make_error(
          ErrorCode::kUnavailable, "resolve {}: cannot start a thread: {}", host, error.what())});
    }
  }
  return entry->second;
}

}  // namespace

Task<Result<EndpointList>> resolve_address(HostPort address, TimePoint deadline) {
  boost::system::error_code error;
  const auto literal = asio::ip::make_address(address.host, error);
  if (!error) {
    co_return EndpointList{tcp::endpoint(literal, address.port)};
  }
  const Future<LookupResult> lookup = find_or_start_lookup(address.host);
  if (!co_await lookup.wait_until(deadline)) {
    co_return make_error(ErrorCode::kTimeout, "resolve {}: timed out", address.host);
  }
  Result<EndpointList> endpoints = lookup.get_value().endpoints;
  if (endpoints) {
    for (tcp::endpoint& endpoint : *endpoints) {
      endpoint.port(address.port);
    }
  }
  co_return endpoints;
}

}  // namespace trafmat
