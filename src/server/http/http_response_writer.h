#pragma once

#include <functional>
#include <string>

#include "common/fair_semaphore.h"
#include "rpc/stream.h"
#include "server/http/http_message.h"

namespace trafmat {

// What a request decides about the framing of its response.
struct HttpFraming {
  bool keep_alive = false;
  bool omits_body = false;
  bool allows_chunks = true;  // False for HTTP/1.0.
};

// Sends responses on a stream, one at a time. The functions return whether they sent everything.
class HttpResponseWriter {
 public:
  // `memory` holds the unsent responses.
  HttpResponseWriter(Stream& stream, const FairSemaphore& memory)
      : stream_(stream), memory_(memory) {}

  Task<bool> write_response(const HttpResponse& response, HttpFraming framing);

  // Sends the bytes with which every response begins, ahead of the next one. A client that has
  // closed its socket answers with a reset, unlike one that has only finished sending.
  Task<bool> write_probe();
  [[nodiscard]] bool has_written_probe() const { return has_written_probe_; }

 private:
  Task<bool> write_streamed_body(const HttpResponse::BodyStream& read_part, bool is_chunked);
  Task<bool> write_bytes(std::string prefix, ByteSpan body = {}, std::string_view suffix = {});
  void set_resets_on_close(bool resets);

  Stream& stream_;
  const FairSemaphore& memory_;
  std::function<bool()> has_memory_waiters_;  // Of the last response that set it.
  bool has_written_probe_ = false;
};

}  // namespace trafmat
