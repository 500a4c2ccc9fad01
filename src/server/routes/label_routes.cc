#include "server/routes/label_routes.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>

#include "anonymize/crypto_pan.h"
#include "common/text.h"
#include "query/explore/explore_service.h"
#include "query/labels/label_layout.h"
#include "query/labels/label_store.h"
#include "server/feed_name_table.h"
#include "server/routes/job_routes.h"
#include "server/table_store.h"

namespace trafmat {
namespace {

namespace json = boost::json;

struct UploadedTable {
  XXH128_hash_t file_digest{};
  LabelTableEntry entry;
  std::uint64_t ipv6_row_count = 0;
  std::string columns;
};

// An upload that got 412 is repeated. Unless that is quick, it loses to each further admin change.
class LastUpload {
 public:
  [[nodiscard]] UploadedTable get_table() {
    const std::lock_guard lock(mutex_);
    return table_;
  }
  void set_table(const UploadedTable& table) {
    const std::lock_guard lock(mutex_);
    table_ = table;
  }

 private:
  std::mutex mutex_;
  UploadedTable table_;
};

json::object describe_table(const std::string& name, const LabelTableEntry& entry) {
  return {{"name", name},
          {"label_version", entry.version},
          {"prefixes", entry.prefix_count},
          {"labels", entry.label_count}};
}

constexpr std::size_t kBytesPerLabel = 64;

// Every node loads the table.
std::size_t get_max_build_bytes(const MemoryBudget& memory) {
  return memory.get_cluster_limit_bytes() / 10 * 9;
}

Status check_build_bytes(std::size_t byte_count, const MemoryBudget& memory) {
  if (byte_count > get_max_build_bytes(memory)) {
    return make_error(ErrorCode::kTooLarge,
                      "the table needs {}, too much for the smallest node; raise memory_limit",
                      format_byte_size(byte_count));
  }
  return {};
}

// A table has an index of up to 16 MiB, and is copied to a message and to its bytes.
std::size_t estimate_table_bytes(std::size_t prefix_count, std::size_t label_count,
                                 std::size_t label_bytes) {
  return (48 * prefix_count) + std::min<std::size_t>(64 * prefix_count, 16 << 20) +
         (2 * kBytesPerLabel * label_count) + (3 * label_bytes);
}

std::size_t estimate_table_bytes(const LabelFile& file) {
  std::size_t label_bytes = 0;
  for (const std::string& label : file.labels) {
    label_bytes += label.size();
  }
  return estimate_table_bytes(file.prefixes.size(), file.labels.size(), label_bytes);
}

Task<Result<UploadedTable>> build_and_store_table(const LabelServices& services,
                                                  const std::string& name, SharedBytes text) {
  WorkerPool& workers = services.context.workers;
  MemoryBudget& memory = services.context.memory;
  TRAFMAT_CO_ASSIGN(const LabelLayout layout, co_await workers.run(Priority::kQuery, [&] {
    return find_label_layout(as_string_view(text.span()));
  }));
  // The layout has only upper bounds, so the table is refused by its true size, once its rows are
  // read.
  const std::size_t prefix_count = std::min(layout.prefix_count, kMaxLabeledPrefixCount);
  const std::size_t read_bytes = (16 * (prefix_count + 2 * layout.range_count)) +
                                 (kBytesPerLabel * layout.label_count) + layout.label_bytes;
  TRAFMAT_CO_TRY(check_build_bytes(text.size() + read_bytes, memory));
  MemoryReservation reservation = co_await memory.reserve_for_job(
      std::min(std::max(read_bytes,
                        estimate_table_bytes(prefix_count, layout.label_count, layout.label_bytes)),
               get_max_build_bytes(memory)));
  UploadedTable table;
  TRAFMAT_CO_ASSIGN(
      const SharedBytes bytes, co_await workers.run(Priority::kQuery, [&]() -> Result<SharedBytes> {
        TRAFMAT_ASSIGN(LabelFile file, parse_label_rows(layout));
        text = {};
        TRAFMAT_TRY(check_build_bytes(estimate_table_bytes(file), memory));
        table = {.entry = {.prefix_count = static_cast<std::uint32_t>(file.prefixes.size()),
                           .label_count = static_cast<std::uint32_t>(file.labels.size() - 1)},
                 .ipv6_row_count = file.ipv6_row_count,
                 .columns = file.columns};
        const CryptoPan crypto_pan(services.key);
        return SharedBytes::from_string(
            LabelTable::create(std::move(file), &crypto_pan).serialize());
      }));
  reservation.shrink_to(bytes.size());
  const auto names = services.names.get_table();
  const auto previous = names->get_label_tables().find(name);
  TRAFMAT_CO_ASSIGN(
      table.entry.version,
      co_await services.tables.store_table(
          bytes, previous == names->get_label_tables().end() ? "" : previous->second.version));
  co_return table;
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

Task<HttpResult> set_table(LabelServices services, std::shared_ptr<LastUpload> last,
                           HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  const std::string& name = request.path_argument;
  TRAFMAT_CO_TRY(validate_feed_name(name));
  const XXH128_hash_t digest = co_await services.context.workers.run(
      Priority::kQuery, [&] { return XXH3_128bits(request.body.data(), request.body.size()); });
  UploadedTable table = last->get_table();
  if (XXH128_isEqual(digest, table.file_digest) == 0 ||
      !co_await services.tables.has_table(table.entry.version)) {
    TRAFMAT_CO_ASSIGN(
        table, co_await build_and_store_table(services, name, std::exchange(request.body, {})));
    table.file_digest = digest;
    last->set_table(table);
  }
  request.body = {};
  const auto get_digest = [](std::string_view version) {
    return version.substr(version.find('-'));
  };
  // A node of 0.4.0 would not recognize a repeat by this ETag.
  const bool has_file_in_etag = services.tables.uses_keyed_digests();
  if (has_file_in_etag) {
    request.admin.new_etag += get_digest(table.entry.version);
  }
  TRAFMAT_CO_TRY(co_await services.names.update_table(
      request.admin,
      [&](FeedNameTable& stored) { return stored.set_label_table(name, table.entry); },
      TableConfirmation::kMajorityAndLeases));
  // A request with the headers of an earlier one changes nothing.
  const auto names = services.names.get_table();
  const auto stored = names->get_label_tables().find(name);
  const bool is_current = stored != names->get_label_tables().end() &&
                          get_digest(stored->second.version) == get_digest(table.entry.version);
  if (!is_current && !has_file_in_etag) {
    co_return make_error(
        ErrorCode::kConflict,
        "label table {} is not this file: an earlier request with this Idempotency-Key had another "
        "one, or a later request has replaced it; send it with new headers",
        name);
  }
  json::object document = describe_table(name, is_current ? stored->second : table.entry);
  document["skipped_ipv6_rows"] = table.ipv6_row_count;
  document["columns"] = table.columns;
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
  router.add_route(
      {.method = "PUT",
       .path = "/v1/labels/*",
       .role = kOperatorRole,
       .max_body_bytes = kMaxLabelFileBytes,
       .is_admin_change = true,
       .handler = std::bind_front(set_table, services, std::make_shared<LastUpload>())});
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
