#include "simulation/cluster/memory_etcd.h"

#include <absl/strings/escaping.h>

#include <boost/json/parse.hpp>

namespace trafmat::simulation {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxRequestBytes = 2 << 20;

std::string decode_field(const json::object& object, std::string_view name) {
  std::string bytes;
  TRAFMAT_CHECK(!object.contains(name) ||
                absl::Base64Unescape(object.at(name).as_string().c_str(), &bytes));
  return bytes;
}

std::int64_t get_integer(const json::object& object, std::string_view name) {
  const json::value* field = object.if_contains(name);
  if (field == nullptr) {
    return 0;
  }
  return field->is_string() ? std::stoll(field->get_string().c_str())
                            : field->to_number<std::int64_t>();
}

}  // namespace

MemoryEtcd::MemoryEtcd(const std::string& address) {
  const auto add_route = [this](const char* path, auto handle_request) {
    router_.add_route({.method = "POST",
                       .path = path,
                       .authentication = Authentication::kNever,
                       .max_body_bytes = kMaxRequestBytes,
                       .handler = [handle_request](HttpRequest request) -> Task<HttpResult> {
                         co_return make_json_response(handle_request(
                             json::parse({reinterpret_cast<const char*>(request.body.data()),
                                          request.body.size()})
                                 .as_object()));
                       }});
  };
  add_route("/v3/kv/txn", std::bind_front(&MemoryEtcd::run_transaction, this));
  add_route("/v3/maintenance/status", [](const json::object&) { return json::object(); });
  router_.start();
  TRAFMAT_CHECK(server_.listen(address).ok());
  server_.start();
}

auto MemoryEtcd::find_range(const json::object& request)
    -> std::pair<EntryMap::iterator, EntryMap::iterator> {
  const std::string key = decode_field(request, "key");
  const std::string end = decode_field(request, "range_end");
  return end.empty()
             ? entries_.equal_range(key)
             : std::pair(entries_.lower_bound(key), entries_.lower_bound(std::max(key, end)));
}

bool MemoryEtcd::is_satisfied(const json::object& comparison) const {
  const bool requires_equality = comparison.at("result") == "EQUAL";
  TRAFMAT_CHECK(comparison.at("target") == "MOD" &&
                (requires_equality || comparison.at("result") == "GREATER"));
  const auto entry = entries_.find(decode_field(comparison, "key"));
  const std::int64_t revision = entry == entries_.end() ? 0 : entry->second.mod_revision;
  const std::int64_t operand = get_integer(comparison, "mod_revision");
  return requires_equality ? revision == operand : revision > operand;
}

json::object MemoryEtcd::read_range(const json::object& request) {
  TRAFMAT_CHECK(get_integer(request, "revision") == 0, "a range has several pages");
  const std::int64_t limit = get_integer(request, "limit");
  json::array items;
  bool has_more = false;
  for (auto [entry, end] = find_range(request); entry != end && !has_more; ++entry) {
    if (entry->second.mod_revision >= get_integer(request, "min_mod_revision")) {
      has_more = limit != 0 && std::ssize(items) == limit;
      if (!has_more) {
        items.push_back({{"key", absl::Base64Escape(entry->first)},
                         {"value", entry->second.encoded_value},
                         {"mod_revision", std::to_string(entry->second.mod_revision)}});
      }
    }
  }
  return {{"header", json::object{{"revision", std::to_string(revision_)}}},
          {"kvs", std::move(items)},
          {"more", has_more}};
}

json::object MemoryEtcd::run_transaction(const json::object& transaction) {
  const bool has_succeeded =
      std::ranges::all_of(transaction.at("compare").as_array(),
                          [&](const json::value& item) { return is_satisfied(item.as_object()); });
  const json::value* operations = transaction.if_contains(has_succeeded ? "success" : "failure");
  const std::int64_t write_revision = revision_ + 1;
  json::array responses;
  for (const json::value& operation :
       operations != nullptr ? operations->as_array() : json::array()) {
    const auto& [kind, request] = *operation.as_object().begin();
    const json::object& fields = request.as_object();
    json::object& response = responses.emplace_back(json::object()).as_object();
    if (kind == "request_range") {
      response["response_range"] = read_range(fields);
    } else if (kind == "request_put") {
      entries_[decode_field(fields, "key")] = {fields.at("value").as_string().c_str(),
                                               revision_ = write_revision};
    } else if (const auto [begin, end] = find_range(fields); begin != end) {
      TRAFMAT_CHECK(kind == "request_delete_range");
      entries_.erase(begin, end);
      revision_ = write_revision;
    }
  }
  return {{"header", json::object{{"revision", std::to_string(revision_)}}},
          {"succeeded", has_succeeded},
          {"responses", std::move(responses)}};
}

}  // namespace trafmat::simulation
