#include "server/http/http_session.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/as_tuple.hpp>
#include <deque>

#include "common/future.h"
#include "server/http/http_request_reader.h"
#include "server/http/http_response_writer.h"

namespace trafmat {
namespace {

namespace http = boost::beast::http;
using namespace std::chrono_literals;

// A connection is not read while its unanswered requests reach one of these limits.
constexpr std::size_t kMaxPipelinedRequests = 1024;
constexpr std::size_t kMaxPipelinedReads = 16;
constexpr std::size_t kMaxPipelinedBytes = std::size_t{64} << 20;
constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kLingerTimeout = 5s;
constexpr Duration kDisconnectPollInterval = 50ms;

std::string get_peer_address(Stream& stream) {
  boost::system::error_code ignored;
  const auto peer = stream.get_socket().remote_endpoint(ignored);
  return fmt::format("{}:{}", peer.address().to_string(), peer.port());
}

// Charges the state of one request to its server and to the budget, until destruction.
class ExchangeCharge {
 public:
  ExchangeCharge(HttpResources& resources, const HttpRequestParser& parser)
      : total_bytes_(resources.exchange_bytes),
        reservation_(resources.context.memory.force_reserve(estimate_bytes(parser))) {
    *total_bytes_ += reservation_.size();
  }
  ExchangeCharge(const ExchangeCharge&) = delete;
  ExchangeCharge& operator=(const ExchangeCharge&) = delete;
  ~ExchangeCharge() { *total_bytes_ -= reservation_.size(); }

 private:
  // Coroutine frames and futures, the parameters, and an error message that quotes the request.
  static std::size_t estimate_bytes(const HttpRequestParser& parser) {
    constexpr std::size_t kFixedBytes = std::size_t{4} << 10;
    return kFixedBytes + 3 * (parser.get().method_string().size() + parser.get().target().size());
  }

  std::shared_ptr<std::atomic<std::size_t>> total_bytes_;
  MemoryReservation reservation_;
};

// One request, until its response is sent.
struct Exchange {
  HttpFraming framing;
  std::size_t request_bytes = 0;
  WorkContextPtr read_context;  // Null for a write, which must not be cancelled.
  std::optional<HttpResponse> response;
  FairSemaphore::Permit response_permit;
  MemoryReservation response_reservation;
  std::unique_ptr<ExchangeCharge> charge;
};

using ExchangePtr = std::shared_ptr<Exchange>;

// An exception fails its request instead of ending the process.
template <typename T>
Task<Result<T>> catch_exception(Task<Result<T>> task) {
  try {
    co_return co_await std::move(task);
  } catch (const std::exception& exception) {
    spdlog::error("an HTTP request threw an exception: {}", exception.what());
  }
  co_return make_error(ErrorCode::kInternal, "the request failed; see the log of this node");
}

// A handler can outlive its session.
Task<> run_handler(RoutedRequest routed, HttpRequestBody body, ExchangePtr exchange,
                   MemoryBudget* budget, std::shared_ptr<Notifier> changed) {
  routed.request.body = std::move(body.bytes);
  HttpResult result = co_await catch_exception(routed.route->handler(std::move(routed.request)));
  const HttpResponse& response =
      exchange->response.emplace(result ? std::move(*result) : make_error_response(result.error()));
  if (!response.body_stream) {
    exchange->response_permit.set_weight(response.body.size());
    exchange->response_reservation = budget->force_reserve(response.body.size());
  }
  changed->notify_all();
}

// Confined to the executor of its stream.
class HttpSession {
 public:
  HttpSession(HttpResources& resources, AcceptedConnection& connection,
              std::string_view first_bytes)
      : resources_(resources),
        connection_(connection),
        stream_(connection.stream),
        reader_(stream_, first_bytes, resources.body_memory, resources.context.memory),
        writer_(stream_, resources.response_memory),
        peer_address_(get_peer_address(stream_)) {}

  Task<> run() {
    const Future<bool> writer = start_task(stream_.get_executor(), write_responses());
    co_await read_requests();
    advance_input_state(InputState::kDiscarding);
    // Closing a socket with unread input resets it, which can destroy the response in transit.
    if (co_await reader_.discard_input() && !exchanges_.empty()) {
      record_end_of_input();
      co_await stream_.get_socket().async_wait(asio::socket_base::wait_error,
                                               asio::as_tuple(asio::use_awaitable));
    }
    cancel_reads();
    advance_input_state(InputState::kClosed);
    co_await writer.wait();
  }

 private:
  enum class InputState : std::uint8_t { kReading, kDiscarding, kClosed };

  void advance_input_state(InputState state) {
    input_state_ = state;
    changed_->notify_all();
  }

  // The writer then sends a probe, which tells a disconnect from a half-close.
  void record_end_of_input() {
    has_input_ended_ = true;
    changed_->notify_all();
  }

  Task<> read_requests() {
    for (bool keep_alive = true; keep_alive && is_writing_ && !is_closing_;) {
      if (exchanges_.size() >= kMaxPipelinedRequests || read_count_ >= kMaxPipelinedReads ||
          request_bytes_ >= kMaxPipelinedBytes ||
          (!exchanges_.empty() && *resources_.exchange_bytes >= resources_.max_exchange_bytes)) {
        co_await wait_without_reading();
        continue;
      }
      HttpRequestParser parser;
      const std::optional<Status> header_status = co_await reader_.read_header(parser);
      if (!header_status) {
        co_return;
      }
      const auto exchange = std::make_shared<Exchange>();
      exchange->charge = std::make_unique<ExchangeCharge>(resources_, parser);
      const Status status = *header_status
                                ? co_await catch_exception(start_request(parser, exchange))
                                : *header_status;
      if (is_closing_) {
        co_return;
      }
      if (!status) {
        exchange->response = make_error_response(status.error());
      }
      HttpFraming& framing = exchange->framing;
      framing.omits_body = parser.get().method() == http::verb::head;
      framing.allows_chunks = parser.get().version() >= 11;
      framing.keep_alive &= framing.allows_chunks;
      keep_alive = framing.keep_alive;
      add_exchange(exchange);
    }
  }

  Task<> wait_without_reading() {
    if (read_count_ == 0) {
      co_await changed_->wait();
      co_return;
    }
    if (co_await changed_->wait_for(kDisconnectPollInterval)) {
      co_return;
    }
    poll_for_disconnect();
  }

  // The end of the input can follow unread requests, so only POLLRDHUP shows a disconnect.
  void poll_for_disconnect() {
    pollfd descriptor{.fd = stream_.get_socket().native_handle(), .events = POLLRDHUP};
    ::poll(&descriptor, 1, 0);
    if ((descriptor.revents & (POLLERR | POLLHUP)) != 0) {
      cancel_reads();
    } else if ((descriptor.revents & POLLRDHUP) != 0) {
      record_end_of_input();
    }
  }

  Task<Status> start_request(HttpRequestParser& parser, const ExchangePtr& exchange) {
    const auto& header = parser.get();
    exchange->framing.keep_alive = parser.keep_alive() && parser.is_done();
    TRAFMAT_CO_ASSIGN(
        RoutedRequest routed,
        resources_.router.route_request({.method = header.method_string(),
                                         .target = header.target(),
                                         .host = header[http::field::host],
                                         .origin = header[http::field::origin],
                                         .fetch_site = header["Sec-Fetch-Site"],
                                         .authorization = header[http::field::authorization],
                                         .if_match = header[http::field::if_match],
                                         .idempotency_key = header["Idempotency-Key"],
                                         .prefer = header["Prefer"],
                                         .peer_address = peer_address_}));
    if (const Status status = check_body_encoding(parser); !status) {
      exchange->framing.keep_alive = false;  // The end of the body may be unknown.
      co_return status;
    }
    const WorkContextPtr context = make_work_context(routed);
    TRAFMAT_CO_ASSIGN(HttpRequestBody body,
                      co_await run_in_context(context, admit_request(parser, routed, *exchange)));
    TRAFMAT_CO_TRY(check_not_closing());
    routed.request.connection_state = connection_state_;
    exchange->framing.keep_alive = parser.keep_alive();
    exchange->request_bytes = body.bytes.size();
    exchange->read_context = routed.route->method == "GET" ? context : nullptr;
    spawn_task(bind_work_context(stream_.get_executor(), context),
               run_handler(std::move(routed), std::move(body), exchange, &resources_.context.memory,
                           changed_));
    co_return Status();
  }

  static WorkContextPtr make_work_context(const RoutedRequest& routed) {
    const HttpRoute& route = *routed.route;
    return WorkContext::create({.priority = route.priority,
                                .principal = get_analyst_principal(routed.request.principal.name),
                                .deadline = route.method == "GET" && route.timeout
                                                ? Clock::now() + *route.timeout
                                                : TimePoint::max()});
  }

  // Reads the body, if any, and waits until there is memory for the response.
  Task<Result<HttpRequestBody>> admit_request(HttpRequestParser& parser,
                                              const RoutedRequest& routed, Exchange& exchange) {
    const HttpRoute& route = *routed.route;
    HttpRequestBody body;
    if (!parser.is_done()) {
      TRAFMAT_CO_TRY(check_body_size(parser, route.max_body_bytes));
      TRAFMAT_CO_TRY(check_not_closing());
      if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
        add_exchange(std::make_shared<Exchange>(
            Exchange{.framing = {.keep_alive = true}, .response = HttpResponse{.status = 100}}));
      }
      TRAFMAT_CO_ASSIGN(body, co_await reader_.read_body(parser, route.max_body_bytes));
    }
    // Acknowledgements, /healthz and the console's files never wait for analysts.
    if (is_read(route.priority) && route.authentication != Authentication::kNever) {
      // Even the smallest node serves several large responses at once.
      const std::size_t max_estimate = resources_.response_memory_bytes / 8;
      TRAFMAT_CO_ASSIGN(
          exchange.response_permit,
          co_await resources_.response_memory.acquire_permit(
              std::min(route.estimate_response_memory(routed.request.parameters), max_estimate),
              kAdmissionTimeout));
    }
    co_return body;
  }

  [[nodiscard]] Status check_not_closing() const {
    if (is_closing_ || !is_writing_) {
      return make_error(ErrorCode::kUnavailable, "the connection is closing");
    }
    return {};
  }

  void add_exchange(ExchangePtr exchange) {
    request_bytes_ += exchange->request_bytes;
    read_count_ += exchange->read_context ? 1 : 0;
    exchanges_.push_back(std::move(exchange));
    changed_->notify_all();
  }

  void cancel_reads() {
    for (const ExchangePtr& exchange : exchanges_) {
      if (exchange->read_context) {
        exchange->read_context->cancel();
      }
    }
  }

  // Returns whether every response was sent.
  Task<bool> write_responses() {
    while (is_writing_ && (input_state_ == InputState::kReading || !exchanges_.empty())) {
      is_writing_ = co_await (exchanges_.empty() ? wait_for_request() : write_next_response());
    }
    if (!is_writing_) {
      cancel_reads();
      stream_.close();
      changed_->notify_all();
      co_return false;
    }
    const StreamTimeout timeout(stream_, kLingerTimeout);
    co_await stream_.shut_down_sending();
    while (input_state_ != InputState::kClosed) {
      co_await changed_->wait();
    }
    co_return true;
  }

  Task<bool> wait_for_request() {
    if (boost::system::error_code ignored; is_closing_) {
      std::ignore = stream_.get_socket().cancel(ignored);  // Ends read_requests().
    }
    return changed_->wait_for(kHttpIdleTimeout);
  }

  Task<bool> write_next_response() {
    const ExchangePtr exchange = exchanges_.front();
    // A waiting read, such as a long poll, is evicted only after every idle connection.
    connection_.idle_time =
        exchange->read_context ? Clock::now() + kHttpIdleTimeout : TimePoint::max();
    while (!exchange->response) {
      if (has_input_ended_ && read_count_ > 0 && !writer_.has_written_probe()) {
        co_await writer_.write_probe();
      } else {
        co_await changed_->wait();
      }
    }
    const HttpResponse& response = *exchange->response;
    if (response.ends_connection) {
      is_closing_ = true;
      exchanges_.back()->framing.keep_alive = false;
    }
    resources_.context.metrics
        .get_counter("http_responses_total", "HTTP responses by status code.",
                     {{"code", std::to_string(response.status)}})
        .Increment();
    connection_.idle_time = response.body_stream ? TimePoint::max() : Clock::now();
    if (!co_await writer_.write_response(response, exchange->framing)) {
      co_return false;
    }
    connection_.idle_time = Clock::now();
    request_bytes_ -= exchange->request_bytes;
    read_count_ -= exchange->read_context ? 1 : 0;
    exchanges_.pop_front();
    changed_->notify_all();
    co_return true;
  }

  HttpResources& resources_;
  AcceptedConnection& connection_;
  Stream& stream_;
  HttpRequestReader reader_;
  HttpResponseWriter writer_;
  const std::string peer_address_;
  const std::shared_ptr<std::any> connection_state_ = std::make_shared<std::any>();
  const std::shared_ptr<Notifier> changed_ = std::make_shared<Notifier>();
  std::deque<ExchangePtr> exchanges_;
  std::size_t request_bytes_ = 0;  // Of exchanges_.
  std::size_t read_count_ = 0;
  InputState input_state_ = InputState::kReading;
  bool has_input_ended_ = false;
  bool is_writing_ = true;
  bool is_closing_ = false;  // exchanges_ gets no further entries.
};

}  // namespace

Task<> serve_http_requests(HttpResources& resources, AcceptedConnection& connection,
                           std::string_view first_bytes) {
  co_await HttpSession(resources, connection, first_bytes).run();
}

}  // namespace trafmat
