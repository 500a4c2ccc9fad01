#include "rpc/http_connection.h"

#include <atomic>
#include <boost/asio/redirect_error.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "rpc/listener.h"
#include "server/deployment/certificate_authority.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
namespace http = boost::beast::http;

constexpr Duration kTimeout = 2min;
constexpr std::size_t kLargeHeaderBytes = 48 << 10;

// The server echoes each request's body. The target selects how.
class HttpConnectionTest : public testing::TestWithParam<bool> {
 protected:
  HttpConnectionTest() {
    if (GetParam()) {
      const std::filesystem::path& path = directory_.get_path();
      TRAFMAT_CHECK(issue_certificate(path / "authority", {"127.0.0.1"}, path / "node").ok());
      tls_ = create_tls_context(get_tls_files(path / "node")).value();
    }
    TRAFMAT_CHECK(listener_.listen("127.0.0.1:0", GetParam()).ok());
    listener_.start([this](Stream stream) { return serve_connection(std::move(stream)); });
    connection_ = HttpConnection(listener_.get_address(), tls_);
  }
  ~HttpConnectionTest() override { runtime_.stop(); }

  Task<> serve_connection(Stream stream) {
    ++opened_count_;
    std::ignore = co_await stream.accept_tls(tls_, kTimeout);
    boost::beast::flat_buffer buffer;
    boost::system::error_code error;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    http::request<http::string_body> request;
    while (!error && !request.target().starts_with("/close")) {
      co_await http::async_read(stream, buffer, request = {}, token);
      http::response<http::string_body> response(http::status::accepted, 11, request.body());
      response.set("X-Echo", request["X-Test"]);
      if (request.target() == "/large-header") {
        response.set("X-Echo", std::string(kLargeHeaderBytes, 'x'));
      }
      response.prepare_payload();
      // Beast would write an empty body as two final chunks.
      if (request.target() == "/chunked" && !request.body().empty()) {
        response.chunked(true);
      }
      response.keep_alive(request.target() != "/close-announced");
      health_check_count_ += request.target() == "/healthz" ? 1 : 0;
      while (request.target() == "/slow" && health_check_count_ < 2) {
        co_await sleep_for(10ms);
      }
      if (!error && !is_silent_ && request.target() != "/unanswered") {
        co_await http::async_write(stream, response, token);
      }
    }
    co_await stream.shut_down_sending();
    ++closed_count_;
  }

  static HttpClientRequest make_request(std::string target, std::string body) {
    return {
        "POST", std::move(target), {{"X-Test", "7"}}, SharedBytes::from_string(std::move(body))};
  }

  Result<HttpClientResponse> execute_request(std::string target, std::string body,
                                             Duration timeout = kTimeout) {
    return runtime_.run_blocking(
        connection_.execute_request(make_request(std::move(target), std::move(body)), timeout));
  }

  const TemporaryDirectory directory_;
  TlsContext tls_;
  Runtime runtime_{1};
  Listener listener_{runtime_};
  HttpConnection connection_{""};
  std::atomic<int> opened_count_ = 0;
  std::atomic<int> closed_count_ = 0;
  std::atomic<int> health_check_count_ = 0;
  std::atomic<bool> is_silent_ = false;
};

INSTANTIATE_TEST_SUITE_P(Transports, HttpConnectionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Tcp"; });

TEST_P(HttpConnectionTest, WaitsForASlowRequestButNotForASilentServer) {
  const auto execute_monitored = [&](Duration timeout) {
    return runtime_.run_blocking(connection_.wait_while_responsive(
        connection_.execute_request(make_request("/slow", "body"), kTimeout), timeout));
  };
  EXPECT_OK(execute_monitored(1s));
  is_silent_ = true;
  EXPECT_EQ(execute_monitored(20ms).error().code, ErrorCode::kUnavailable);
}

TEST_P(HttpConnectionTest, AcceptsAHeaderThatListsEveryFeed) {
  const auto response = execute_request("/large-header", "body");
  ASSERT_OK(response);
  EXPECT_EQ(response->headers.at("x-echo").size(), kLargeHeaderBytes);
}

TEST_P(HttpConnectionTest, RequestsShareOneConnection) {
  for (const std::size_t size : {0, 1, 65536, 900000}) {
    for (const char* target : {"/", "/chunked"}) {
      const auto response = execute_request(target, std::string(size, 'x'));
      ASSERT_OK(response);
      EXPECT_EQ(response->status, 202U);
      EXPECT_EQ(response->headers.at("x-echo"), "7");
      EXPECT_EQ(response->body, std::string(size, 'x'));
    }
  }
  EXPECT_EQ(opened_count_, 1);
}

TEST_P(HttpConnectionTest, PipelinedResponsesArriveInOrder) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(runtime_.run_blocking(
        connection_.send_request(make_request("/", std::to_string(index)), kTimeout)));
  }
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(runtime_.run_blocking(connection_.receive_response(kTimeout))->body,
              std::to_string(index));
  }
}

TEST_P(HttpConnectionTest, BodyIsStreamedInBoundedParts) {
  const std::string body(900000, 'x');
  ASSERT_OK(
      runtime_.run_blocking(connection_.send_request(make_request("/chunked", body), kTimeout)));
  ASSERT_OK(runtime_.run_blocking(connection_.receive_header(kTimeout)));
  std::string received;
  std::string part;
  do {
    part = *runtime_.run_blocking(connection_.receive_body_part(kTimeout));
    EXPECT_LE(part.size(), 65536U);
    received += part;
  } while (!part.empty());
  EXPECT_EQ(received, body);
  EXPECT_EQ(execute_request("/", "next")->body, "next");
}

TEST_P(HttpConnectionTest, ReconnectsAfterTheServerCloses) {
  ASSERT_OK(execute_request("/close-announced", "first"));
  ASSERT_OK(execute_request("/close-unannounced", "second"));
  ASSERT_TRUE(wait_until([&] { return closed_count_ == 2; }));
  EXPECT_OK(execute_request("/", "third"));
  EXPECT_EQ(opened_count_, 3);
}

TEST_P(HttpConnectionTest, ReconnectsAfterATimeout) {
  EXPECT_EQ(execute_request("/unanswered", "", 50ms).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(execute_request("/", "next")->body, "next");
}

}  // namespace
}  // namespace trafmat
