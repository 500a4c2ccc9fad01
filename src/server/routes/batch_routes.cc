#include "common/packet_header.h"
#include "common/text.h"
#include "ingest/ingest_service.h"
#include "query/query_request.h"
#include "server/routes/routes.h"

namespace trafmat {
namespace {

struct BatchConnection {
  std::shared_ptr<RawBatchPipeline> pipeline;
  std::optional<Future<bool>> last_submission;  // Ready once the pipeline has that batch.
};

BatchConnection& get_connection(IngestService& ingest, std::any& connection_state) {
  if (!connection_state.has_value()) {
    connection_state = BatchConnection{ingest.make_raw_pipeline()};
  }
  return std::any_cast<BatchConnection&>(connection_state);
}

struct BatchHead {
  FeedId feed = 0;
  std::uint64_t first_sequence = 0;
  bool is_hdrx = false;
};

Result<BatchHead> parse_batch_head(const HttpRequest& request) {
  TRAFMAT_ASSIGN(const FeedId feed,
                 parse_integer("feed", request.path_argument, 0, kPublisherLog - 1));
  if (!request.principal.can_write_feed(feed)) {
    return make_error(ErrorCode::kPermissionDenied, "credential={} cannot write to feed={}",
                      request.principal.name, feed);
  }
  TRAFMAT_TRY(check_parameter_names(request.parameters, {"first_sequence", "format"}));
  TRAFMAT_ASSIGN(const auto text, get_required_parameter(request.parameters, "first_sequence"));
  TRAFMAT_ASSIGN(const std::uint64_t first_sequence, parse_integer("first_sequence", text));
  const std::string_view format = get_parameter_or(request.parameters, "format", "hdr");
  if (format != "hdr" && format != "hdrx") {
    return make_error(ErrorCode::kInvalidArgument, "format={} must be hdr or hdrx", format);
  }
  return BatchHead{feed, first_sequence, format == "hdrx"};
}

Status check_batch_head(const HttpRequest& request) {
  TRAFMAT_TRY(parse_batch_head(request));
  return {};
}

Task<HttpResult> post_batch(IngestService* ingest, HttpRequest request) {
  TRAFMAT_CO_ASSIGN(const BatchHead head, parse_batch_head(request));
  BatchConnection& connection = get_connection(*ingest, *request.connection_state);
  const Future<bool> submission;
  if (const auto previous = std::exchange(connection.last_submission, submission);
      previous && !previous->is_ready()) {
    co_await previous->wait();
  }
  MemoryReservation conversion;  // The pipeline copies a .hdrx body before it frees it.
  if (head.is_hdrx) {
    conversion = co_await ingest->get_memory_budget().reserve_for_job(request.body.size(),
                                                                      JobKind::kCompute);
  }
  const Future<Result<BatchOutcome>> result = connection.pipeline->submit_batch(
      head.feed, head.first_sequence, std::move(request.body), head.is_hdrx);
  conversion = {};
  submission.set_value(true);
  const Result<BatchOutcome> outcome = co_await result.wait();
  if (outcome && !outcome->refusal) {
    co_return make_json_response(
        {{"next_sequence", outcome->next_sequence}, {"duplicate", outcome->duplicate}});
  }
  HttpResponse response =
      outcome ? make_error_response(*outcome->refusal, {{"next_sequence", outcome->next_sequence}})
              : make_error_response(outcome.error());
  // Only a new connection proves that a batch was sent after the client read this response.
  response.ends_connection = true;
  co_return response;
}

}  // namespace

void add_batch_routes(HttpRouter& router, IngestService& ingest) {
  router.add_route({.method = "POST",
                    .path = "/v1/feeds/*/batches",
                    .role = "",
                    .max_body_bytes = kMaxBatchHeaderCount * sizeof(PacketHeader),
                    .priority = Priority::kIngest,
                    .check_head = check_batch_head,
                    .handler = std::bind_front(post_batch, &ingest)});
}

}  // namespace trafmat
