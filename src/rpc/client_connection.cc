#include "rpc/client_connection.h"

#include <boost/asio/post.hpp>

#include "rpc/handshake.h"

namespace trafmat {
namespace {

// A TLS handshake takes milliseconds, so periodic calls to every node must find open connections.
constexpr std::chrono::minutes kIdleCheckInterval{5};

}  // namespace

ClientConnection::ClientConnection(Executor executor, std::string address,
                                   TrafficClass traffic_class,
                                   std::shared_ptr<const RpcClientConfig> config)
    : executor_(std::move(executor)),
      address_(std::move(address)),
      traffic_class_(traffic_class),
      config_(std::move(config)),
      idle_timer_(executor_),
      expiry_timer_(executor_) {}

void ClientConnection::submit_call(OutgoingCall call) {
  asio::post(executor_, [self = shared_from_this(), call = std::move(call)]() mutable {
    self->start_call(std::move(call));
  });
}

void ClientConnection::disconnect(Error reason) {
  asio::post(executor_, [self = shared_from_this(), reason = std::move(reason)] {
    self->close_channel(reason);
  });
}

void ClientConnection::start_call(OutgoingCall call) {
  const std::size_t unsent_bytes = channel_ ? channel_->get_unsent_bytes() : held_request_bytes_;
  if (unsent_bytes > config_->max_unsent_bytes) {
    call.response.set_value(
        make_error(ErrorCode::kOverloaded, "{} to {}: unsent_bytes={} exceeds the limit of {}",
                   call.method_name, address_, unsent_bytes, config_->max_unsent_bytes));
    return;
  }
  if (call.peer_health != nullptr) {
    call.peer_health->record_call_start(call.peer);
  }
  const std::uint64_t call_id = next_call_id_++;
  held_request_bytes_ += call.request.get_byte_count();
  const TimePoint deadline = Clock::now() + call.timeout;
  PendingCall& pending =
      pending_calls_.emplace(call_id, PendingCall{std::move(call), deadline}).first->second;
  schedule_expiry(deadline);
  if (channel_) {
    send_request(call_id, pending);
  } else if (!std::exchange(is_open_, true)) {
    spawn_task(executor_, [self = shared_from_this(), generation = generation_] {
      return self->run_channel(generation);
    });
  }
}

void ClientConnection::send_request(std::uint64_t call_id, PendingCall& pending) {
  OutgoingCall& call = pending.call;
  held_request_bytes_ -= call.request.get_byte_count();
  Envelope envelope{call_id, compute_method_id(call.method_name), std::exchange(call.request, {})};
  if (call.context) {
    pending.subscription =
        call.context->subscribe([executor = executor_, connection = weak_from_this(), call_id] {
          asio::post(executor, [connection, call_id] {
            if (const auto self = connection.lock()) {
              self->send_update(call_id, /*has_expired=*/false);
            }
          });
        });
    envelope.work = call.context->get_attributes();
  }
  pending.lane = choose_send_lane(envelope.work);
  channel_->send_envelope(std::move(envelope), pending.lane);
}

// The update uses the lane of its request, so that it cannot arrive first.
void ClientConnection::send_update(std::uint64_t call_id, bool has_expired) {
  const auto entry = pending_calls_.find(call_id);
  if (entry == pending_calls_.end() || !entry->second.subscription) {
    return;
  }
  WorkAttributes work = entry->second.call.context->get_attributes();
  work.is_cancelled |= has_expired;
  channel_->send_envelope(
      {.call_id = call_id, .payload = RpcPayload{}, .work = work, .is_update = true},
      entry->second.lane);
}

void ClientConnection::schedule_expiry(TimePoint deadline) {
  if (deadline >= expiry_time_) {
    return;
  }
  expiry_time_ = deadline;
  expiry_timer_.expires_at(deadline);
  expiry_timer_.async_wait([self = shared_from_this()](const auto& error) {
    if (!error) {
      self->expire_calls();
    }
  });
}

void ClientConnection::expire_calls() {
  // Bounds the scans of pending_calls_ while many calls expire.
  constexpr Duration kMinExpiryInterval = std::chrono::milliseconds(2);
  const TimePoint now = Clock::now();
  TimePoint next_deadline = TimePoint::max();
  for (auto entry = pending_calls_.begin(); entry != pending_calls_.end();) {
    auto& [call_id, pending] = *entry++;
    if (config_->extends_bulk_timeouts && traffic_class_ == TrafficClass::kBulk && channel_) {
      pending.deadline =
          std::max(pending.deadline, channel_->get_write_time() + pending.call.timeout);
    }
    if (pending.deadline > now) {
      next_deadline = std::min(next_deadline, pending.deadline);
    } else {
      // The caller's reservation ends now, so its retries would fill the queue of a stalled peer.
      if (channel_ && !channel_->remove_request(call_id, pending.lane)) {
        send_update(call_id, /*has_expired=*/true);
      }
      complete_call(
          call_id, CallOutcome::kTimeout,
          make_error(ErrorCode::kTimeout, "{} to {}: no response in {:.3f} s",
                     pending.call.method_name, address_, to_seconds(pending.call.timeout)));
    }
  }
  expiry_time_ = TimePoint::max();
  schedule_expiry(std::max(next_deadline, now + kMinExpiryInterval));
}

void ClientConnection::complete_call(std::uint64_t call_id, CallOutcome outcome,
                                     Result<RpcPayload> response) {
  if (const auto entry = pending_calls_.extract(call_id)) {
    const OutgoingCall& call = entry.mapped().call;
    held_request_bytes_ -= call.request.get_byte_count();
    if (call.peer_health != nullptr) {
      call.peer_health->record_call_end(call.peer, outcome, Clock::now());
    }
    call.response.set_value(std::move(response));
  }
}

Task<> ClientConnection::run_channel(std::uint64_t generation) {
  const auto channel = co_await open_channel(address_, traffic_class_, config_.get());
  Error failure;
  if (!channel.ok()) {
    failure = channel.error();
  } else if (generation == generation_) {
    channel_ = *channel;
    for (auto& [call_id, pending] : pending_calls_) {
      send_request(call_id, pending);
    }
    schedule_idle_check();
    failure = co_await receive_responses(*channel);
  }
  if (generation == generation_) {
    close_channel(failure);
    if (config_->on_connection_failure) {
      config_->on_connection_failure(address_);
    }
  }
}

Task<Error> ClientConnection::receive_responses(std::shared_ptr<Channel> channel) {
  while (true) {
    Result<Envelope> envelope = co_await channel->receive_envelope();
    if (!envelope.ok()) {
      co_return make_error(ErrorCode::kUnavailable, "connection to {}: {}", address_,
                           envelope.error().message);
    }
    merge_rollback_count(envelope->rollback_count);
    complete_call(envelope->call_id, CallOutcome::kResponse, std::move(envelope->payload));
  }
}

void ClientConnection::schedule_idle_check() {
  idle_timer_.expires_after(kIdleCheckInterval);
  idle_timer_.async_wait([self = shared_from_this(), call_id = next_call_id_](const auto& error) {
    if (error || !self->channel_) {
      return;
    }
    if (self->next_call_id_ == call_id && self->pending_calls_.empty()) {
      self->close_channel({});
    } else {
      self->schedule_idle_check();
    }
  });
}

void ClientConnection::close_channel(const Error& reason) {
  ++generation_;
  is_open_ = false;
  idle_timer_.cancel();
  expiry_timer_.cancel();
  expiry_time_ = TimePoint::max();
  if (channel_) {
    std::exchange(channel_, nullptr)->get_stream().close();
  }
  while (!pending_calls_.empty()) {
    complete_call(pending_calls_.begin()->first, CallOutcome::kConnectionFailure, reason);
  }
}

}  // namespace trafmat
