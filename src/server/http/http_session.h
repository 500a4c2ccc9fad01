#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "common/fair_semaphore.h"
#include "common/service_context.h"
#include "server/http/http_connection_table.h"
#include "server/http/http_router.h"

namespace trafmat {

inline constexpr Duration kHttpIdleTimeout = std::chrono::minutes(10);

// What the connections of one server share.
struct HttpResources {
  ServiceContext& context;
  const HttpRouter& router;
  // From the admission of a request until its handler ends.
  FairSemaphore body_memory{"memory for its body", context.memory.get_limit_bytes() / 2};
  // From the admission of a request until its response is sent.
  std::size_t response_memory_bytes = context.memory.get_limit_bytes() / 8;
  FairSemaphore response_memory{"memory for its response", response_memory_bytes};
  // The state of all unanswered requests, without their bodies. Above the limit, a connection is
  // read only while it has no such request. Shared, because a request can outlive the server.
  std::size_t max_exchange_bytes = context.memory.get_limit_bytes() / 8;
  std::shared_ptr<std::atomic<std::size_t>> exchange_bytes =
      std::make_shared<std::atomic<std::size_t>>(0);
};

// Serves the requests of `connection`, which begin with `first_bytes`, until it ends. Each handler
// runs in a work context of its own, and those of reads are cancelled if the client disconnects.
Task<> serve_http_requests(HttpResources& resources, AcceptedConnection& connection,
                           std::string_view first_bytes);

}  // namespace trafmat
