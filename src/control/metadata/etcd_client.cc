#include "control/metadata/etcd_client.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/json/value.hpp>

#include "common/text.h"
#include "control/metadata/etcd_gateway.h"
#include "control/metadata/history_guard.h"

// The gateway follows the proto3 JSON mapping: bytes are base64, 64-bit integers are strings, and
// fields with default values are omitted.
namespace trafmat {
namespace {

namespace json = boost::json;

constexpr std::size_t kPageEntryCount = 512;
constexpr const char* kTransactionPath = "/v3/kv/txn";
constexpr const char* kAbsentKey = "/trafmat/absent";  // Never written.

std::string_view get_text_field(const json::value& parent, std::string_view pointer) {
  boost::system::error_code error;
  const json::value* field = parent.find_pointer(pointer, error);
  return field != nullptr && field->is_string() ? std::string_view(field->get_string()) : "";
}

Result<EtcdRevision> parse_revision(const json::value& parent, std::string_view pointer) {
  const auto revision = parse_integer(pointer, get_text_field(parent, pointer), 1, INT64_MAX);
  if (!revision.ok()) {
    return make_error(ErrorCode::kUnavailable, "the etcd response has no valid {}", pointer);
  }
  return static_cast<EtcdRevision>(*revision);
}

Result<std::string> parse_bytes(const json::value& parent, std::string_view pointer) {
  std::string bytes;
  const std::string_view text = get_text_field(parent, pointer);
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    return make_error(ErrorCode::kUnavailable, "the etcd response has no valid {}", pointer);
  }
  return bytes;
}

bool get_flag(const json::value& response, std::string_view name) {
  const json::value* flag = response.get_object().if_contains(name);
  return flag != nullptr && *flag == true;
}

json::object encode_range(const EtcdKeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

Status append_entries(const json::value& page, std::vector<EtcdEntry>& entries) {
  const json::value* items = page.get_object().if_contains("kvs");
  if (items == nullptr || !items->is_array()) {
    return {};
  }
  for (const json::value& item : items->get_array()) {
    EtcdEntry& entry = entries.emplace_back();
    TRAFMAT_ASSIGN(entry.key, parse_bytes(item, "/key"));
    TRAFMAT_ASSIGN(entry.value, parse_bytes(item, "/value"));
    TRAFMAT_ASSIGN(entry.mod_revision, parse_revision(item, "/mod_revision"));
  }
  return {};
}

json::object encode_comparison(const std::string& key, const char* relation,
                               EtcdRevision mod_revision) {
  return {{"key", absl::Base64Escape(key)},
          {"target", "MOD"},
          {"result", relation},
          {"mod_revision", std::to_string(mod_revision)}};
}

void append_read(json::array& operations, json::object request) {
  operations.emplace_back(json::object()).get_object()["request_range"] = std::move(request);
}

json::object encode_transaction(const EtcdTransaction& transaction) {
  json::array comparisons;
  for (const auto& [key, mod_revision] : transaction.conditions) {
    comparisons.push_back(encode_comparison(key, "EQUAL", mod_revision));
  }
  json::array operations;
  for (const auto& [key, value] : transaction.puts) {
    operations.emplace_back(json::object()).get_object()["request_put"] =
        json::object{{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}};
  }
  for (const EtcdKeyRange& range : transaction.deletes) {
    operations.emplace_back(json::object()).get_object()["request_delete_range"] =
        encode_range(range);
  }
  // Without an operation, etcd evaluates the conditions on one member's possibly stale copy.
  if (operations.empty()) {
    append_read(operations, {{"key", absl::Base64Escape("/")}, {"count_only", true}});
  }
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

// Adds the comparisons of `condition`, and the reads that a HistoryGuard needs after either
// outcome.
void add_guard(json::object& transaction, const HistoryGuard::Condition& condition) {
  json::array& comparisons = transaction["compare"].get_array();
  comparisons.push_back(encode_comparison(condition.branch_key, "GREATER", 0));
  comparisons.push_back(encode_comparison(kLastWriteKey, "GREATER", condition.revision - 1));

  json::object changes = encode_range(EtcdKeyRange::from_prefix(kHistoryStatePrefix));
  changes["min_mod_revision"] = std::to_string(condition.revision + 1);
  append_read(transaction["success"].get_array(), std::move(changes));
  json::array& failure = transaction["failure"].emplace_array();
  append_read(failure, encode_range({kLastWriteKey}));
  append_read(failure, encode_range({condition.branch_key}));
}

// Returns the response to a transaction's read at `index`.
Result<const json::value*> find_page(const json::value& response, std::size_t index) {
  boost::system::error_code error;
  const std::string pointer = fmt::format("/responses/{}/response_range", index);
  const json::value* page = response.find_pointer(pointer, error);
  if (page == nullptr || !page->is_object()) {
    return make_error(ErrorCode::kUnavailable, "the etcd response has no valid {}", pointer);
  }
  return page;
}

Result<std::vector<EtcdEntry>> parse_pages(const json::value& response, std::size_t begin,
                                           std::size_t end) {
  std::vector<EtcdEntry> entries;
  for (std::size_t index = begin; index < end; ++index) {
    TRAFMAT_ASSIGN(const json::value* page, find_page(response, index));
    TRAFMAT_TRY(append_entries(*page, entries));
  }
  return entries;
}

bool is_read_only(const json::object& transaction) {
  return std::ranges::all_of(transaction.at("success").get_array(),
                             [](const json::value& operation) {
                               return operation.get_object().contains("request_range");
                             });
}

// Makes etcd evaluate `transaction` in the order of its raft log, whether or not it succeeds.
// Unlike a put, a delete is allowed during a NOSPACE alarm.
void append_noop_delete(json::object& transaction) {
  json::array& operations = transaction["success"].get_array();
  operations.emplace_back(json::object()).get_object()["request_delete_range"] =
      encode_range({kAbsentKey});
}

Task<Result<json::value>> send_transaction(EtcdGateway& gateway,
                                           decltype(&EtcdGateway::send_read) send,
                                           HistoryGuard* guard, json::object transaction) {
  HistoryGuard::Condition condition;
  const std::size_t operation_count = transaction["success"].get_array().size();
  if (guard != nullptr) {
    TRAFMAT_CO_ASSIGN(condition, guard->get_condition());
    add_guard(transaction, condition);
  }
  TRAFMAT_CO_ASSIGN(json::value response, co_await (gateway.*send)(kTransactionPath, transaction));
  if (guard != nullptr && !get_flag(response, "succeeded") && is_read_only(transaction)) {
    TRAFMAT_CO_ASSIGN(const auto entries, parse_pages(response, 0, 2));
    // A stale response looks like that of a restored or empty etcd.
    if (!condition.matches_entries(entries)) {
      append_noop_delete(transaction);
      TRAFMAT_CO_ASSIGN(response, co_await gateway.send_read(kTransactionPath, transaction));
    }
  }
  if (guard != nullptr && get_flag(response, "succeeded")) {
    TRAFMAT_CO_ASSIGN(const auto entries,
                      parse_pages(response, operation_count, operation_count + 1));
    TRAFMAT_CO_TRY(guard->record_success(entries));
  } else if (guard != nullptr) {
    TRAFMAT_CO_ASSIGN(const auto entries, parse_pages(response, 0, 2));
    TRAFMAT_CO_TRY(guard->check_failure(condition, entries));
  }
  co_return response;
}

Task<EtcdGateway::Response> read_page(EtcdGateway& gateway, HistoryGuard* guard, EtcdReadMode mode,
                                      json::object request) {
  json::object transaction;
  transaction["compare"].emplace_array();
  append_read(transaction["success"].emplace_array(), std::move(request));
  if (guard == nullptr || mode == EtcdReadMode::kRaftLog) {
    append_noop_delete(transaction);
  }
  TRAFMAT_CO_ASSIGN(
      const json::value response,
      co_await send_transaction(gateway, &EtcdGateway::send_read, guard, std::move(transaction)));
  TRAFMAT_CO_ASSIGN(const json::value* page, find_page(response, 0));
  co_return page->get_object();
}

}  // namespace

EtcdKeyRange EtcdKeyRange::from_prefix(const std::string& prefix) {
  TRAFMAT_CHECK(!prefix.empty() && prefix.back() != '\xFF');
  EtcdKeyRange range{prefix, prefix};
  ++range.end.back();
  return range;
}

EtcdClient::EtcdClient(Executor executor, EtcdConfig config, HistoryGuard* guard)
    : gateway_(std::make_unique<EtcdGateway>(std::move(executor), std::move(config))),
      guard_(guard) {}

EtcdClient::~EtcdClient() = default;

Task<Result<std::optional<EtcdEntry>>> EtcdClient::get_entry(std::string key, EtcdReadMode mode) {
  EtcdKeyRange range{std::move(key), ""};
  TRAFMAT_CO_ASSIGN(EtcdRangeResult result, co_await get_range(std::move(range), 0, mode));
  co_return result.entries.empty() ? std::nullopt : std::optional(std::move(result.entries[0]));
}

Task<Result<EtcdRangeResult>> EtcdClient::get_range(EtcdKeyRange range, std::size_t limit,
                                                    EtcdReadMode mode) {
  const std::size_t max_entry_count = limit == 0 ? SIZE_MAX : limit;
  EtcdRangeResult result;
  while (result.entries.size() < max_entry_count) {
    json::object request = encode_range(range);
    request["limit"] = std::min(kPageEntryCount, max_entry_count - result.entries.size());
    request["revision"] = std::to_string(result.revision);
    EtcdGateway::Response response =
        co_await read_page(*gateway_, guard_, mode, std::move(request));
    if (!response.ok()) {
      // A later page is refused if its revision was compacted meanwhile; a new read can succeed.
      const ErrorCode code = result.revision == 0 ? response.error().code : ErrorCode::kUnavailable;
      co_return Error{code, response.error().message};
    }
    const json::value page = std::move(*response);
    if (result.revision == 0) {
      TRAFMAT_CO_ASSIGN(result.revision, parse_revision(page, "/header/revision"));
    }
    TRAFMAT_CO_TRY(append_entries(page, result.entries));
    if (!get_flag(page, "more") || result.entries.empty()) {
      break;
    }
    range.begin = result.entries.back().key + '\0';
  }
  co_return result;
}

Task<Result<EtcdTransactionResult>> EtcdClient::commit_transaction(EtcdTransaction transaction) {
  if (guard_ != nullptr && (!transaction.puts.empty() || !transaction.deletes.empty())) {
    transaction.puts.push_back({kLastWriteKey, ""});
  }
  TRAFMAT_CO_ASSIGN(const json::value response,
                    co_await send_transaction(*gateway_, &EtcdGateway::send_write, guard_,
                                              encode_transaction(transaction)));
  TRAFMAT_CO_ASSIGN(const EtcdRevision revision, parse_revision(response, "/header/revision"));
  co_return EtcdTransactionResult{get_flag(response, "succeeded"), revision};
}

}  // namespace trafmat
