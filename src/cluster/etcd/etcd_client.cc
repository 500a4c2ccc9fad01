#include "cluster/etcd/etcd_client.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/json/value.hpp>

#include "cluster/etcd/etcd_gateway.h"
#include "common/text.h"

// The gateway follows the proto3 JSON mapping: bytes are base64, 64-bit integers are strings, and
// fields with default values are omitted.
namespace trafmat {
namespace {

namespace json = boost::json;

constexpr std::size_t kPageEntryCount = 512;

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

Status append_page(const json::value& page, EtcdRangeResult& result) {
  if (result.revision == 0) {
    TRAFMAT_ASSIGN(result.revision, parse_revision(page, "/header/revision"));
  }
  const json::value* items = page.get_object().if_contains("kvs");
  if (items == nullptr || !items->is_array()) {
    return {};
  }
  for (const json::value& item : items->get_array()) {
    EtcdEntry& entry = result.entries.emplace_back();
    TRAFMAT_ASSIGN(entry.key, parse_bytes(item, "/key"));
    TRAFMAT_ASSIGN(entry.value, parse_bytes(item, "/value"));
    TRAFMAT_ASSIGN(entry.mod_revision, parse_revision(item, "/mod_revision"));
  }
  return {};
}

json::object encode_transaction(const EtcdTransaction& transaction) {
  json::array comparisons;
  for (const auto& [key, mod_revision] : transaction.conditions) {
    comparisons.push_back(json::object{{"key", absl::Base64Escape(key)},
                                       {"target", "MOD"},
                                       {"result", "EQUAL"},
                                       {"mod_revision", std::to_string(mod_revision)}});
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
    operations.emplace_back(json::object()).get_object()["request_range"] =
        json::object{{"key", absl::Base64Escape("/")}, {"count_only", true}};
  }
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

}  // namespace

EtcdKeyRange EtcdKeyRange::from_prefix(const std::string& prefix) {
  TRAFMAT_CHECK(!prefix.empty() && prefix.back() != '\xFF');
  EtcdKeyRange range{prefix, prefix};
  ++range.end.back();
  return range;
}

EtcdClient::EtcdClient(Executor executor, EtcdConfig config)
    : gateway_(std::make_unique<EtcdGateway>(std::move(executor), std::move(config))) {}

EtcdClient::~EtcdClient() = default;

Task<Result<std::optional<EtcdEntry>>> EtcdClient::get_entry(std::string key) {
  EtcdKeyRange range{std::move(key), ""};
  TRAFMAT_CO_ASSIGN(EtcdRangeResult result, co_await get_range(std::move(range)));
  co_return result.entries.empty() ? std::nullopt : std::optional(std::move(result.entries[0]));
}

Task<Result<EtcdRangeResult>> EtcdClient::get_range(EtcdKeyRange range, std::size_t limit) {
  const std::size_t max_entry_count = limit == 0 ? SIZE_MAX : limit;
  EtcdRangeResult result;
  while (result.entries.size() < max_entry_count) {
    json::object request = encode_range(range);
    request["limit"] = std::min(kPageEntryCount, max_entry_count - result.entries.size());
    request["revision"] = std::to_string(result.revision);
    EtcdGateway::Response response = co_await gateway_->send_read("/v3/kv/range", request);
    if (!response.ok()) {
      // A later page is refused if its revision was compacted meanwhile; a new read can succeed.
      const ErrorCode code = result.revision == 0 ? response.error().code : ErrorCode::kUnavailable;
      co_return Error{code, response.error().message};
    }
    const json::value page = std::move(*response);
    TRAFMAT_CO_TRY(append_page(page, result));
    if (!get_flag(page, "more") || result.entries.empty()) {
      break;
    }
    range.begin = result.entries.back().key + '\0';
  }
  co_return result;
}

Task<Result<EtcdTransactionResult>> EtcdClient::commit_transaction(EtcdTransaction transaction) {
  TRAFMAT_CO_ASSIGN(const json::value response,
                    co_await gateway_->send_write("/v3/kv/txn", encode_transaction(transaction)));
  TRAFMAT_CO_ASSIGN(const EtcdRevision revision, parse_revision(response, "/header/revision"));
  co_return EtcdTransactionResult{get_flag(response, "succeeded"), revision};
}

}  // namespace trafmat
