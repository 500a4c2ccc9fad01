#include "control/metadata/etcd_gateway.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "common/future.h"
#include "common/notifier.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// The hedge delay follows the latest read's duration, so an overloaded etcd gets no extra requests.
// It at most doubles with each read, because one that waited for an election shows no overload.
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(150);
constexpr Duration kMaxHedgeDelay = std::chrono::seconds(3);
constexpr int kHedgeDelayFactor = 4;
// When many nodes connect at once, handshakes queue in etcd. Abandoning them would only add more.
constexpr int kLongTimeoutFactor = 5;
// Per endpoint. After a failure, the logs of a node all make several calls at once, and a handshake
// costs more than a call. The further connections of such a burst therefore stay for a while.
constexpr std::size_t kMaxIdleConnections = 2;
constexpr Duration kBurstConnectionLifetime = std::chrono::seconds(3);
// etcd answers no write that it has forwarded to a failed leader, and neither does a paused member.
constexpr Duration kMinLostWriteDelay = std::chrono::milliseconds(400);
constexpr Duration kLostWriteCheckInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxErrorTextBytes = 200;

HttpClientRequest make_request(std::string path, const json::object& body) {
  return {.method = "POST",
          .target = std::move(path),
          .body = SharedBytes::from_string(json::serialize(body))};
}

EtcdGateway::Response parse_response(const HttpClientResponse& response,
                                     const std::string& endpoint) {
  boost::system::error_code error;
  json::value value = json::parse(response.body, error);
  if (response.status == 200 && value.is_object()) {
    return std::move(value.get_object());
  }
  return make_error(response.status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                    "etcd at {} answered status={}: {}", endpoint, response.status,
                    std::string_view(response.body).substr(0, kMaxErrorTextBytes));
}

json::value get_raft_term(const json::object& response) {
  const json::value* header = response.if_contains("header");
  const json::value* term = header != nullptr && header->is_object()
                                ? header->get_object().if_contains("raft_term")
                                : nullptr;
  return term != nullptr ? *term : json::value();
}

Error describe_transport_error(const Error& error) {
  return {error.code, "etcd: " + error.message};
}

}  // namespace

struct EtcdGateway::HedgedRead {
  Response response;  // The first success, or else the latest failure.
  std::size_t running_count = 0;
  Notifier attempt_finished;
};

EtcdGateway::EtcdGateway(Executor executor, EtcdConfig config)
    : executor_(std::move(executor)),
      config_(std::move(config)),
      hedge_delay_(kMaxHedgeDelay),
      idle_connections_(config_.endpoints.size()) {
  TRAFMAT_CHECK(!config_.endpoints.empty());
}

Task<EtcdGateway::Response> EtcdGateway::send_read(std::string path, const json::object& body) {
  return run_on(executor_, run_hedged_read(make_request(std::move(path), body)));
}

Task<EtcdGateway::Response> EtcdGateway::send_write(std::string path, const json::object& body) {
  return run_on(executor_, run_write(make_request(std::move(path), body)));
}

Task<EtcdGateway::Response> EtcdGateway::run_hedged_read(HttpClientRequest request) {
  const TimePoint start_time = Clock::now();
  const Duration max_next_delay =
      std::min(2 * hedge_delay_, kMaxHedgeDelay * (has_many_clients_ ? kLongTimeoutFactor : 1));
  const auto read = std::make_shared<HedgedRead>();
  const std::size_t first_index = preferred_index_;
  const std::size_t endpoint_count = config_.endpoints.size();
  for (std::size_t offset = 0; offset < endpoint_count && !read->response.ok(); ++offset) {
    const std::uint64_t version = read->attempt_finished.get_version();
    ++read->running_count;
    spawn_task(executor_, run_read_attempt((first_index + offset) % endpoint_count, request, read));
    co_await read->attempt_finished.wait_for_change(version, Clock::now() + hedge_delay_);
  }
  while (!read->response.ok() && read->running_count > 0) {
    co_await read->attempt_finished.wait();
  }
  hedge_delay_ =
      std::clamp(kHedgeDelayFactor * (Clock::now() - start_time), kMinHedgeDelay, max_next_delay);
  co_return std::move(read->response);
}

Task<> EtcdGateway::run_read_attempt(std::size_t endpoint_index, HttpClientRequest request,
                                     std::shared_ptr<HedgedRead> read) {
  Attempt attempt = co_await call_endpoint(endpoint_index, request);
  // A member fails its pending reads with "leader changed" at the moment that it can serve them.
  if (!read->response.ok() && attempt.was_sent && !attempt.response.ok() &&
      attempt.response.error().code == ErrorCode::kUnavailable) {
    attempt = co_await call_endpoint(endpoint_index, request);
  }
  if (!read->response.ok()) {
    read->response = std::move(attempt.response);
    if (read->response.ok()) {
      preferred_index_ = endpoint_index;
      last_read_ = {Clock::now(), endpoint_index, get_raft_term(*read->response)};
    }
  }
  --read->running_count;
  read->attempt_finished.notify_all();
}

Task<EtcdGateway::Response> EtcdGateway::run_write(HttpClientRequest request) {
  const std::size_t first_index = preferred_index_;
  const std::size_t endpoint_count = config_.endpoints.size();
  Attempt attempt;
  for (std::size_t offset = 0; offset < endpoint_count && !attempt.was_sent; ++offset) {
    attempt = co_await run_write_attempt((first_index + offset) % endpoint_count, request);
  }
  co_return std::move(attempt.response);
}

Task<EtcdGateway::Attempt> EtcdGateway::run_write_attempt(std::size_t endpoint_index,
                                                          HttpClientRequest request) {
  const TimePoint start_time = Clock::now();
  const json::value raft_term = last_read_.raft_term;
  const Future<Attempt> attempt =
      start_task(executor_, call_endpoint(endpoint_index, std::move(request)));
  for (Duration delay = kMinLostWriteDelay; !co_await attempt.wait_for(delay);
       delay = kLostWriteCheckInterval) {
    if (last_read_.time > start_time &&
        (last_read_.endpoint_index != endpoint_index || last_read_.raft_term != raft_term)) {
      co_return Attempt{make_error(ErrorCode::kUnavailable,
                                   "etcd at {} has not answered a write, and has failed over since",
                                   config_.endpoints[endpoint_index]),
                        /*was_sent=*/true};
    }
  }
  co_return std::move(attempt.get_value());
}

Task<EtcdGateway::Attempt> EtcdGateway::call_endpoint(std::size_t endpoint_index,
                                                      HttpClientRequest request) {
  const TimePoint start_time = Clock::now();
  const Duration timeout =
      config_.request_timeout * (has_succeeded_ && !has_many_clients_ ? 1 : kLongTimeoutFactor);
  const TimePoint deadline = start_time + timeout;
  std::deque<IdleConnection>& pool = idle_connections_[endpoint_index];
  HttpConnection connection(config_.endpoints[endpoint_index], config_.tls);
  if (!pool.empty()) {
    connection = std::move(pool.back().connection);
    pool.pop_back();
  }

  Attempt attempt;
  const Status sent = co_await connection.send_request(std::move(request), timeout);
  attempt.was_sent = sent.ok();
  if (sent.ok()) {
    const auto response = co_await connection.receive_response(deadline - Clock::now());
    attempt.response = response.ok() ? parse_response(*response, connection.get_address())
                                     : describe_transport_error(response.error());
  } else {
    attempt.response = describe_transport_error(sent.error());
  }

  if (!attempt.response.ok()) {
    pool.clear();
    // The next member may be the one whose failure has caused this one's error.
    if (preferred_index_ == endpoint_index && last_read_.time < start_time) {
      preferred_index_ = (endpoint_index + 1) % config_.endpoints.size();
    }
    co_return attempt;
  }
  has_succeeded_ = true;
  pool.push_back({std::move(connection), Clock::now()});
  while (pool.size() > kMaxIdleConnections &&
         pool.front().last_use_time + kBurstConnectionLifetime < Clock::now()) {
    pool.pop_front();
  }
  co_return attempt;
}

}  // namespace trafmat
