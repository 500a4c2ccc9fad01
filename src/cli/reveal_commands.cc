#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <iostream>

#include "cli/client_options.h"
#include "cli/diagnostics.h"
#include "cli/secret_files.h"
#include "cli/table.h"
#include "common/prefix_text.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Omits a UTF-8 byte order mark.
Result<std::string> read_standard_input() {
  constexpr std::size_t kMaxBytes = 64 << 20;
  std::string text;
  for (std::array<char, 1 << 16> buffer{}; std::cin && text.size() <= kMaxBytes;) {
    text.append(buffer.data(), std::cin.read(buffer.data(), buffer.size()).gcount());
  }
  if (text.size() > kMaxBytes) {
    return make_error(ErrorCode::kTooLarge, "standard input exceeds max_bytes={}", kMaxBytes);
  }
  return std::string(absl::StripPrefix(text, "\xEF\xBB\xBF"));
}

// `trafmat anonymize` if kHasRealInput, and `trafmat reveal` otherwise.
template <bool kHasRealInput>
struct MappingCommand {
  static constexpr const char* kInputField = kHasRealInput ? "addresses" : "pseudonyms";
  static constexpr std::size_t kMaxRequestPrefixCount = 1000;

  ClientOptions client;
  std::vector<std::string> arguments;
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    command.add_option(kHasRealInput ? "ADDRESS" : "PSEUDONYM", arguments,
                       "Addresses or CIDR prefixes (default: read standard input)");
    client.add_options(command);
    add_format_option(command, format);
  }

  // The server refuses empty `inputs`.
  Result<json::array> request_mappings(std::span<const std::string> inputs) const {
    json::array mappings;
    do {
      const auto batch = inputs.first(std::min(inputs.size(), kMaxRequestPrefixCount));
      inputs = inputs.subspan(batch.size());
      const json::object document{{kInputField, json::array(batch.begin(), batch.end())}};
      TRAFMAT_ASSIGN(const std::string body,
                     client.send_request({.method = "POST",
                                          .path = kHasRealInput ? "/v1/anonymize" : "/v1/reveal",
                                          .body = json::serialize(document)}));
      const json::value response = json::parse(body);
      const json::array& batch_mappings = response.at("mappings").as_array();
      mappings.insert(mappings.end(), batch_mappings.begin(), batch_mappings.end());
    } while (!inputs.empty());
    return mappings;
  }

  Status run() const {
    std::string text = absl::StrJoin(arguments, " ");
    if (arguments.empty()) {
      TRAFMAT_ASSIGN(text, read_standard_input());
    }
    const std::vector<std::string> inputs =
        absl::StrSplit(text, absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty());
    // Before any request, because each one is audited.
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      TRAFMAT_TRY(parse_prefix(fmt::format("{}[{}]", kInputField, index), inputs[index]));
    }
    TRAFMAT_ASSIGN(json::array mappings, request_mappings(inputs));
    TRAFMAT_TRY(restrict_standard_output());
    if (format == OutputFormat::kJson) {
      fmt::print("{}\n", json::serialize(json::object{{"mappings", std::move(mappings)}}));
    } else {
      print_table(make_table(std::move(mappings), {"pseudonym", "address"}), format);
    }
    return {};
  }
};

struct AuditCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/audit"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_parameter_option(command, request.parameters, "limit",
                         "The newest records to list: 1 to 1000 (default: 100)");
    add_parameter_option(command, request.parameters, "before",
                         "List only older records: RFC 3339, or relative such as -1h");
    add_format_option(command, format);
  }

  Status run() const {
    TRAFMAT_ASSIGN(const std::string body, client.send_request(request));
    TRAFMAT_TRY(restrict_standard_output());
    if (format == OutputFormat::kJson) {
      fmt::print("{}\n", body);
      return {};
    }
    const json::value listing = json::parse(body);
    const json::array& records = listing.at("records").as_array();
    const bool has_counts = std::ranges::any_of(records, [](const json::value& record) {
      return record.as_object().contains("pseudonym_count");
    });
    print_table(make_table(records, {"time", "node", "credential", "operation",
                                     has_counts ? "pseudonym_count" : "pseudonyms"}),
                format);
    if (has_counts) {
      print_diagnostic("to list the pseudonyms, use a credential with roles=operator,reveal\n");
    }
    if (const json::value& nodes = listing.at("unreachable_nodes"); !nodes.as_array().empty()) {
      print_diagnostic("warning: these nodes did not answer: {}\n", format_cell(nodes));
    }
    return {};
  }
};

const CommandRegistration kRevealRegistration(
    "reveal", {"Map pseudonyms to real addresses (audited; needs the role reveal)",
               "  trafmat reveal --cluster cluster.json --token-file ana.token 135.242.180.132",
               &configure_command<MappingCommand<false>>});

const CommandRegistration kAnonymizeRegistration(
    "anonymize",
    {"Map real addresses to pseudonyms (audited; needs the role reveal)",
     "  trafmat anonymize --cluster cluster.json --token-file ana.token < addresses.txt",
     &configure_command<MappingCommand<true>>});

const CommandRegistration kAuditRegistration(
    "audit", {"List the uses of reveal and anonymize",
              "  trafmat audit --cluster cluster.json --token-file tokens/operator.token",
              &configure_command<AuditCommand>});

}  // namespace
}  // namespace trafmat
