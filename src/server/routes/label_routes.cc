#include "server/routes/label_routes.h"

#include <algorithm>

#include "anonymize/crypto_pan.h"
#include "common/text.h"
#include "query/explore/explore_service.h"
#include "query/labels/label_store.h"
#include "server/feed_name_table.h"
#include "server/routes/job_routes.h"
#include "server/table_store.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// The memory that building a table takes, besides its file.
constexpr std::size_t kBuildBytesPerRow = 80;

struct BuiltTable {
  SharedBytes bytes;
  LabelTableEntry entry;
  std::uint64_t ipv6_row_count = 0;
};

json::object describe_table(const std::string& name, const LabelTableEntry& entry) {
  return {{"name", name},
          {"label_version", entry.version},
          {"prefixes", entry.prefix_count},
          {"labels", entry.label_count}};
}

Result<BuiltTable> build_table(ByteSpan text, const CryptoPan& crypto_pan) {
  TRAFMAT_ASSIGN(LabelFile file, parse_label_file(as_string_view(text)));
  BuiltTable table{.entry = {.prefix_count = static_cast<std::uint32_t>(file.prefixes.size()),
                             .label_count = static_cast<std::uint32_t>(file.labels.size() - 1)},
                   .ipv6_row_count = file.ipv6_row_count};
  table.bytes =
      SharedBytes::from_string(LabelTable::create(std::move(file), &crypto_pan).serialize());
  return table;
}

Task<HttpResult> list_tables(LabelServices services, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_ASSIGN(const auto names, services.names.get_confirmed_table());
  json::array tables;
  for (const auto& [name, entry] : names->get_label_tables()) {
    tables.emplace_back(describe_table(name, entry));
  }
  co_return make_json_response({{"label_tables", std::move(tables)}});
}

Task<HttpResult> set_table(LabelServices services, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  const std::string& name = request.path_argument;
  TRAFMAT_CO_TRY(validate_feed_name(name));
  MemoryBudget& memory = services.context.memory;
  const ByteSpan text = request.body.span();
  const std::size_t row_count =
      std::max(std::ranges::count(text, '\n'), std::ranges::count(text, '\r'));
  if (const std::size_t byte_count = text.size() + (row_count * kBuildBytesPerRow);
      byte_count > memory.get_limit_bytes() / 5 * 4) {
    co_return make_error(ErrorCode::kTooLarge,
                         "a file of {} rows needs {}, too much for this node; raise memory_limit",
                         row_count, format_byte_size(byte_count));
  }
  MemoryReservation reservation = co_await memory.reserve_for_job(row_count * kBuildBytesPerRow);
  TRAFMAT_CO_ASSIGN(BuiltTable table, co_await services.context.workers.run(Priority::kQuery, [&] {
    return build_table(text, CryptoPan(services.key));
  }));
  reservation.shrink_to(std::min(reservation.size(), table.bytes.size()));
  request.body = {};
  const auto names = services.names.get_table();
  const auto previous = names->get_label_tables().find(name);
  TRAFMAT_CO_ASSIGN(
      table.entry.version,
      co_await services.tables.store_table(table.bytes, previous == names->get_label_tables().end()
                                                            ? ""
                                                            : previous->second.version));
  TRAFMAT_CO_TRY(co_await services.names.update_table(
      request.admin,
      [&](FeedNameTable& stored) { return stored.set_label_table(name, table.entry); },
      TableConfirmation::kMajorityAndLeases));
  json::object document = describe_table(name, table.entry);
  document["skipped_ipv6_rows"] = table.ipv6_row_count;
  co_return make_admin_response(request.admin.new_etag, std::move(document));
}

Task<HttpResult> remove_table(LabelServices services, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_TRY(co_await services.names.update_table(
      request.admin,
      [&](FeedNameTable& stored) { return stored.remove_label_table(request.path_argument); },
      TableConfirmation::kMajorityAndLeases));
  co_return make_admin_response(request.admin.new_etag);
}

Task<HttpResult> answer_request(LabelServices services, bool is_matrix, HttpRequest request,
                                JobProgressPtr progress) {
  if (!request.principal.has_role(kLabelsRole) && !request.principal.has_role(kRevealRole)) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "labels reveal prefixes, so they require a token with role={} or role={}",
                         kLabelsRole, kRevealRole);
  }
  TRAFMAT_CO_ASSIGN(const std::string_view name,
                    get_required_parameter(request.parameters, "group"));
  TRAFMAT_CO_ASSIGN(const auto names, services.names.get_confirmed_table());
  const auto entry = names->get_label_tables().find(name);
  if (entry == names->get_label_tables().end()) {
    TRAFMAT_CO_TRY(services.names.check_is_current());
    co_return make_error(ErrorCode::kInvalidArgument,
                         "group={} is no label table; `trafmat admin list-labels` lists them",
                         name);
  }
  request.parameters.try_emplace("label_version", entry->second.version);
  TRAFMAT_CO_ASSIGN(std::string body, co_await services.explore.answer_by_label(
                                          request.parameters, is_matrix, std::move(progress)));
  co_return HttpResponse{.body = SharedBytes::from_string(std::move(body))};
}

}  // namespace

bool has_label_group(const Parameters& parameters) {
  const auto group = parameters.find("group");
  return group != parameters.end() && is_feed_name(group->second);
}

Task<HttpResult> answer_label_query(const LabelServices& services, HttpRequest request,
                                    JobProgressPtr progress) {
  return answer_request(services, false, std::move(request), std::move(progress));
}

void add_label_routes(HttpRouter& router, HttpJobs& jobs, const LabelServices& services) {
  router.add_route(
      {.path = "/v1/labels", .role = "", .handler = std::bind_front(list_tables, services)});
  router.add_route({.method = "PUT",
                    .path = "/v1/labels/*",
                    .role = kOperatorRole,
                    .max_body_bytes = kMaxLabelFileBytes,
                    .is_admin_change = true,
                    .handler = std::bind_front(set_table, services)});
  router.add_route({.method = "DELETE",
                    .path = "/v1/labels/*",
                    .role = kOperatorRole,
                    .is_admin_change = true,
                    .handler = std::bind_front(remove_table, services)});
  router.add_route({.path = "/v1/matrix",
                    .estimate_response_memory = estimate_large_response,
                    .handler = jobs.wrap_handler(std::bind_front(answer_request, services, true))});
}

}  // namespace trafmat
