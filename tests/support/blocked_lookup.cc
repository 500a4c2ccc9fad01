#include "support/blocked_lookup.h"

#include <dlfcn.h>
#include <netdb.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <string_view>
#include <thread>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr const char* kHostSuffix = ".blocked.invalid";  // Follows the generation.

std::atomic<std::size_t> blocked_generation = 0;
std::atomic<std::size_t> started_count = 0;
std::atomic<std::size_t> finished_count = 0;
std::atomic<const char*> resolved_address = nullptr;

void block_lookup(std::size_t generation) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  started_count += generation == blocked_generation ? 1 : 0;
  while (generation == blocked_generation) {
    if (std::chrono::steady_clock::now() >= deadline) {
      ++finished_count;
      return;
    }
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace

BlockedLookup::BlockedLookup() : host_(std::to_string(blocked_generation) + kHostSuffix) {
  started_count = 0;
  finished_count = 0;
  resolved_address = nullptr;
}

BlockedLookup::~BlockedLookup() { ++blocked_generation; }

void BlockedLookup::set_address(const char* address) { resolved_address = address; }

std::size_t BlockedLookup::get_started_count() { return started_count; }

std::size_t BlockedLookup::get_finished_count() { return finished_count; }

}  // namespace trafmat

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  if (host != nullptr && std::string_view(host).ends_with(trafmat::kHostSuffix)) {
    const std::size_t generation = std::strtoul(host, nullptr, 10);
    host = trafmat::resolved_address;
    if (host == nullptr) {
      trafmat::block_lookup(generation);
      return EAI_NONAME;
    }
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service,
                                                                                   hints, result);
}
