#include "rpc/handshake.h"

#include <algorithm>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>

#include "common/file.h"
#include "rpc/wire_format.h"

namespace trafmat {
namespace {

Task<Status> read_bytes(Stream* stream, asio::mutable_buffer target) {
  boost::system::error_code error;
  co_await asio::async_read(*stream, target, asio::redirect_error(asio::use_awaitable, error));
  co_return error ? stream->describe_failure("receive hello", error) : Status{};
}

Status check_token_size(std::size_t token_bytes) {
  if (token_bytes > kMaxRpcTokenBytes) {
    return make_error(ErrorCode::kUnauthenticated, "token_bytes={} exceeds the limit of {}",
                      token_bytes, kMaxRpcTokenBytes);
  }
  return {};
}

// A node states a cluster id. It would pass a permanent error on to a client whose request is
// valid.
ErrorCode choose_mismatch_code(std::uint64_t cluster_id) {
  return cluster_id != 0 ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument;
}

Status check_hello_format(const RpcHello& hello) {
  if (hello.magic != kRpcMagic) {
    return Error{ErrorCode::kInvalidArgument, "this port serves the trafmat RPC protocol"};
  }
  const FeatureVersionRange supported = get_supported_feature_versions();
  if (hello.max_feature_version < supported.minimum) {
    return make_error(choose_mismatch_code(hello.cluster_id),
                      "the client's max_feature_version={} is below the server's [{}, {}]; upgrade "
                      "the client to the server's release",
                      hello.max_feature_version, supported.minimum, supported.maximum);
  }
  return check_token_size(hello.token_bytes);
}

// The error is retryable, because the server may not have learned of a raise yet.
Status check_hello_reply(std::string_view address, ByteSpan reply) {
  const Status status = check_feature_version("its cluster", reply.empty() ? 0 : reply.front());
  if (!status) {
    return make_error(ErrorCode::kUnavailable, "handshake with {}: {}", address,
                      status.error().message);
  }
  return {};
}

Result<Caller> authenticate_caller(const Stream& stream, const RpcServerConfig& config,
                                   std::string_view token) {
  if (!token.empty() && config.authenticate_collector) {
    TRAFMAT_ASSIGN(auto feeds, config.authenticate_collector(token));
    return Caller{.is_node = false, .feeds = std::move(feeds)};
  }
  if (!config.tls.is_enabled() || stream.has_verified_peer_certificate()) {
    return Caller{.is_node = true, .feeds = {}};
  }
  return Error{ErrorCode::kUnauthenticated, "a node certificate or a collector token is required"};
}

std::string read_token(const RpcClientConfig& config) {
  if (config.token_path.empty()) {
    return config.token;
  }
  // The file is briefly absent or empty while it is rewritten.
  const Result<std::string> token = read_text_file(config.token_path);
  return token && !token->empty() ? *token : config.token;
}

}  // namespace

Task<Result<std::shared_ptr<Channel>>> open_channel(std::string address, TrafficClass traffic_class,
                                                    const RpcClientConfig* config) {
  const std::string token = read_token(*config);
  TRAFMAT_CO_TRY(check_token_size(token.size()));
  if (const auto entry = config->address_overrides.find(address);
      entry != config->address_overrides.end()) {
    address = entry->second;
  }
  const TimePoint deadline = Clock::now() + config->connect_timeout;
  TRAFMAT_CO_ASSIGN(Stream connected,
                    co_await Stream::connect(address, config->tls, config->connect_timeout));
  const auto channel = std::make_shared<Channel>(std::move(connected));
  Stream& stream = channel->get_stream();
  const StreamTimeout timeout(stream, deadline - Clock::now());

  const RpcHello hello{
      .max_feature_version = static_cast<std::uint8_t>(get_supported_feature_versions().maximum),
      .traffic_class = traffic_class,
      .token_bytes = static_cast<std::uint16_t>(token.size()),
      .cluster_id = config->cluster_id};
  const std::array<asio::const_buffer, 2> buffers = {asio::buffer(&hello, sizeof(hello)),
                                                     asio::buffer(token)};
  boost::system::error_code error;  // After a failed write, the read fails too.
  co_await asio::async_write(stream, buffers, asio::redirect_error(asio::use_awaitable, error));
  const Result<Envelope> reply = co_await channel->receive_envelope();
  if (!reply.ok()) {
    const bool timed_out = reply.error().code == ErrorCode::kTimeout;
    co_return make_error(timed_out ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                         "handshake with {}: {}", address, reply.error().message);
  }
  if (!reply->payload.ok()) {
    const Error& refusal = reply->payload.error();
    const bool may_be_rotated = refusal.code == ErrorCode::kUnauthenticated &&
                                !config->token_path.empty() && *config->was_accepted;
    const ErrorCode code = refusal.code == ErrorCode::kInvalidArgument
                               ? choose_mismatch_code(config->cluster_id)
                               : refusal.code;
    co_return make_error(
        may_be_rotated ? ErrorCode::kUnavailable : code, "{} refused the connection: {}{}", address,
        refusal.message,
        may_be_rotated ? "; waiting for a new token in " + config->token_path : "");
  }
  TRAFMAT_CO_TRY(check_hello_reply(address, reply->payload->message.span()));
  *config->was_accepted = true;
  co_return channel;
}

Task<Result<AcceptedClient>> receive_hello(Stream* stream, const RpcServerConfig* config,
                                           std::uint64_t cluster_id) {
  RpcHello hello;
  TRAFMAT_CO_TRY(co_await read_bytes(stream, asio::buffer(&hello, sizeof(hello))));
  TRAFMAT_CO_TRY(check_hello_format(hello));
  std::string token(hello.token_bytes, '\0');
  TRAFMAT_CO_TRY(co_await read_bytes(stream, asio::buffer(token)));
  TRAFMAT_CO_ASSIGN(Caller caller, authenticate_caller(*stream, *config, token));
  if (hello.cluster_id != 0 && cluster_id != 0 && hello.cluster_id != cluster_id) {
    co_return make_error(ErrorCode::kUnavailable,
                         "cluster_id={:016x} differs from the server's {:016x}", hello.cluster_id,
                         cluster_id);
  }
  co_return AcceptedClient{std::move(caller), hello.traffic_class, std::move(token),
                           hello.max_feature_version};
}

RpcPayload make_hello_reply(const AcceptedClient& client, FeatureVersion feature_version) {
  const FeatureVersion common_version = std::min(client.max_feature_version, feature_version);
  return {.message = SharedBytes::from_string(std::string(1, static_cast<char>(common_version)))};
}

bool is_still_authorized(const AcceptedClient& client, const RpcServerConfig& config) {
  if (client.caller.is_node) {
    return true;
  }
  const auto feeds = config.authenticate_collector(client.token);
  return feeds.ok() && *feeds == client.caller.feeds;
}

}  // namespace trafmat
