#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <memory>

#include "anonymize/crypto_pan.h"
#include "common/prefix_text.h"
#include "common/text.h"
#include "query/explore/audit_log.h"
#include "query/query_request.h"
#include "server/audit_cipher.h"
#include "server/routes/routes.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxPrefixCount = 1000;
constexpr std::size_t kMaxBodyBytes = 64 << 10;

struct MappingOperation {
  const char* name;
  const char* input_field;
  bool has_real_input;
};

constexpr std::array kOperations = {MappingOperation{"reveal", "pseudonyms", false},
                                    MappingOperation{"anonymize", "addresses", true}};

// No error quotes the body, which may hold real addresses.
Result<std::vector<AddressPrefix>> parse_mapping_body(ByteSpan body, std::string_view field) {
  json::error_code error;
  const json::value document = json::parse(as_string_view(body), error);
  const json::value* items = document.find_pointer(fmt::format("/{}", field), error);
  if (items == nullptr || document.as_object().size() != 1 || !items->is_array() ||
      items->get_array().empty() || items->get_array().size() > kMaxPrefixCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(the body must be {{"{}": [...]}} with 1 to {} strings)", field,
                      kMaxPrefixCount);
  }
  std::vector<AddressPrefix> prefixes;
  for (const json::value& item : items->get_array()) {
    const std::string name = fmt::format("{}[{}]", field, prefixes.size());
    TRAFMAT_ASSIGN(prefixes.emplace_back(),
                   parse_prefix(name, item.is_string() ? item.get_string() : ""));
  }
  return prefixes;
}

Task<HttpResult> map_prefixes(MappingOperation operation,
                              std::shared_ptr<const CryptoPan> crypto_pan, WorkerPool* workers,
                              AuditLog* audit, AuditCipher cipher, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_ASSIGN(const std::vector<AddressPrefix> inputs,
                    parse_mapping_body(request.body.span(), operation.input_field));
  json::array pseudonyms;
  json::array mappings;
  co_await workers->run(Priority::kQuery, [&] {
    for (const auto [input, length] : inputs) {
      const std::uint32_t real_address =
          operation.has_real_input ? input : crypto_pan->reveal_address(input);
      pseudonyms.emplace_back(format_prefix({crypto_pan->anonymize_address(real_address), length}));
      mappings.emplace_back(json::object{{"pseudonym", pseudonyms.back()},
                                         {"address", format_prefix({real_address, length})}});
    }
  });
  json::object event{{"credential", request.principal.name},
                     {"operation", operation.name},
                     {"pseudonyms", pseudonyms}};
  cipher.encrypt_pseudonyms(event);
  TRAFMAT_CO_TRY(co_await audit->append_event(std::move(event)));
  co_return make_json_response({{"mappings", mappings}});
}

void replace_pseudonyms_with_count(json::object& record) {
  if (const json::value* pseudonyms = record.if_contains("pseudonyms")) {
    const std::size_t count = pseudonyms->as_array().size();
    record.stable_erase("pseudonyms");
    record["pseudonym_count"] = count;
  }
}

// The body of GET /v1/audit, which holds one page in memory at a time.
struct AuditListing {
  WorkerPool* workers;
  AuditLog* audit;
  AuditCipher cipher;
  // A recorded pseudonym can be a real address that was sent by mistake, so only a credential that
  // may see real addresses gets the values.
  bool shows_pseudonyms = false;
  AuditCursor cursor;
  bool has_records = false;

  [[nodiscard]] std::string format_records(const AuditPage& page) {
    std::string text;
    for (const auto& [key, stored] : page.get_records()) {
      json::object record = decode_audit_record(stored);
      cipher.decrypt_pseudonyms(record);
      if (!shows_pseudonyms) {
        replace_pseudonyms_with_count(record);
      }
      text += (std::exchange(has_records, true) ? "," : "") + json::serialize(record);
    }
    return text;
  }

  Task<Result<SharedBytes>> read_part() {
    if (cursor.remaining_count == 0) {
      co_return SharedBytes();
    }
    std::string text = has_records ? "" : R"({"records":[)";
    const AuditPage page = co_await audit->read_page(cursor);
    text += co_await workers->run(Priority::kQuery, [&] { return format_records(page); });
    if (cursor.remaining_count == 0) {
      cursor.unreachable_nodes.merge(cursor.incomplete_nodes);
      cursor.unreachable_nodes.merge(cursor.nodes_lacking_records);
      text +=
          fmt::format("],\"unreachable_nodes\":[{}]}}\n", fmt::join(cursor.unreachable_nodes, ","));
    }
    co_return SharedBytes::from_string(std::move(text));
  }
};

Task<HttpResult> list_audit_records(WorkerPool* workers, AuditLog* audit, AuditCipher cipher,
                                    HttpRequest request) {
  const Parameters& parameters = request.parameters;
  TRAFMAT_CO_TRY(check_parameter_names(parameters, {"limit", "before"}));
  TRAFMAT_CO_ASSIGN(const std::uint64_t limit,
                    parse_integer("limit", get_parameter_or(parameters, "limit", "100"), 1,
                                  AuditLog::kMaxListedRecordCount));
  UnixMicros before_time = INT64_MAX;
  if (parameters.contains("before")) {
    TRAFMAT_CO_ASSIGN(before_time,
                      parse_time_parameter("before", parameters.at("before"), get_unix_micros()));
  }
  const auto listing = std::make_shared<AuditListing>(
      AuditListing{workers,
                   audit,
                   cipher,
                   request.principal.has_role(kRevealRole),
                   {.before = {before_time}, .remaining_count = limit}});
  co_return HttpResponse{.body_stream = [listing] { return listing->read_part(); }};
}

}  // namespace

void add_reveal_routes(HttpRouter& router, const AnonymizationKey& key, WorkerPool& workers,
                       AuditLog& audit) {
  const auto crypto_pan = std::make_shared<const CryptoPan>(key);
  for (const MappingOperation& operation : kOperations) {
    router.add_route({.method = "POST",
                      .path = fmt::format("/v1/{}", operation.name),
                      .authentication = Authentication::kAlways,
                      .role = kRevealRole,
                      .max_body_bytes = kMaxBodyBytes,
                      .handler = std::bind_front(map_prefixes, operation, crypto_pan, &workers,
                                                 &audit, AuditCipher(key))});
  }
  router.add_route(
      {.path = "/v1/audit",
       .authentication = Authentication::kAlways,
       .role = kOperatorRole,
       .estimate_response_memory = [](const Parameters&) { return 8 * AuditPage::kMaxBytes; },
       .handler = std::bind_front(list_audit_records, &workers, &audit, AuditCipher(key))});
}

}  // namespace trafmat
