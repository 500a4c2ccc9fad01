#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "cli/answer_output.h"
#include "cli/client_options.h"
#include "cli/export_options.h"
#include "cli/export_output.h"
#include "common/text.h"

namespace trafmat {
namespace {

namespace json = boost::json;

using ResponseHeaders = std::map<std::string, std::string>;

class Sha256 {
 public:
  Sha256() { TRAFMAT_CHECK(EVP_DigestInit(context_.get(), EVP_sha256()) == 1); }

  void add_bytes(std::string_view bytes) {
    TRAFMAT_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  }

  std::string finish_digest() {
    std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
    TRAFMAT_CHECK(EVP_DigestFinal(context_.get(), digest.data(), nullptr) == 1);
    return format_hex(digest);
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(),
                                                                   &EVP_MD_CTX_free};
};

// Returns the fields that tell what the cut lacks or whether it is sampled, if the response has
// them.
json::object convert_caveats(const ResponseHeaders& headers) {
  json::object caveats;
  for (const std::string kind : {"missing", "silent"}) {
    if (const auto header = headers.find("trafmat-" + kind + "-feeds"); header != headers.end()) {
      caveats[kind + "_feeds"] = json::parse("[" + header->second + "]");
    }
  }
  for (const auto& [field, name] : {std::pair("lost_packets", "trafmat-lost-packets"),
                                    {"unknown_losses", "trafmat-unknown-losses"},
                                    {"sampling_rate", "trafmat-sampling-rate"},
                                    {"unobserved_seconds", "trafmat-unobserved-seconds"}}) {
    if (const auto header = headers.find(name); header != headers.end()) {
      caveats[field] = json::parse(header->second);
    }
  }
  return caveats;
}

json::object convert_export_headers(const ResponseHeaders& headers) {
  json::object manifest{{"format_version", 1}, {"state", headers.at("trafmat-state")}};
  if (headers.contains("trafmat-level")) {
    manifest["level"] = std::stoi(headers.at("trafmat-level"));
  } else {
    manifest["from"] = headers.at("trafmat-from");
    manifest["to"] = headers.at("trafmat-to");
  }
  json::array windows;
  for (const auto entry : absl::StrSplit(headers.at("trafmat-cut"), ',', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(entry, absl::ByAnyChar(":-"));
    json::object window{{"feed", std::stoull(fields.at(0))}};
    if (const json::value* level = manifest.if_contains("level")) {
      window["index"] = std::stoull(fields.at(1)) >> level->as_int64();
    }
    window["valid_begin"] = std::stoull(fields.at(1));
    window["valid_end"] = std::stoull(fields.at(2));
    windows.emplace_back(std::move(window));
  }
  manifest["windows"] = std::move(windows);
  manifest["key_fingerprint"] = headers.at("trafmat-key-fingerprint");
  if (headers.contains("trafmat-links")) {
    manifest["valid_packets"] = std::stoull(headers.at("trafmat-packets"));
    manifest["unique_links"] = std::stoull(headers.at("trafmat-links"));
  }
  const json::object caveats = convert_caveats(headers);
  manifest.insert(caveats.begin(), caveats.end());
  return manifest;
}

std::string format_export_summary(const ResponseHeaders& headers, std::uint64_t byte_count) {
  const std::string totals =
      headers.contains("trafmat-links")
          ? fmt::format("{} links, {} packets, ", headers.at("trafmat-links"),
                        headers.at("trafmat-packets"))
          : "";
  std::string summary = fmt::format(
      "exported {}{}\n{}; valid offsets by feed: {}\n", totals, format_byte_size(byte_count),
      describe_selection(convert_export_headers(headers)), headers.at("trafmat-cut"));
  for (const auto& caveat : convert_caveats(headers)) {
    summary += fmt::format("{}: {}\n", caveat.key_c_str(), format_cell(caveat.value()));
  }
  return summary;
}

struct ExportCommand {
  ClientOptions client;
  Parameters parameters;
  std::string requested_format;
  std::string output_path;
  std::string manifest_path;
  bool prints_statistics = false;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_selector_options(command, parameters);
    add_filter_options(command, parameters);
    command.add_option(
        "--format", requested_format,
        "csv, table, json, mtx, grb, links or tar (default: the extension of --output, or csv)");
    const auto [byte_order, output] = add_export_options(command, parameters, output_path);
    CLI::Option* weight = add_parameter_option(
        command, parameters, "weight",
        "bytes adds each link's bytes, or makes them the values of mtx and grb");
    CLI::Option* manifest = command.add_option(
        "--manifest", manifest_path, "Also write the cut, totals and SHA-256 to this JSON file");
    command
        .add_flag("--statistics", prints_statistics,
                  "Print the Graph Challenge's nine quantities instead of the links")
        ->excludes(byte_order, weight, output, manifest->type_name("FILE"));
  }

  Status print_statistics(const std::string& format) const {
    static const std::map<std::string, OutputFormat> kFormats = {{"table", OutputFormat::kTable},
                                                                 {"json", OutputFormat::kJson},
                                                                 {"csv", OutputFormat::kCsv}};
    if (!kFormats.contains(format)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--format={} must be csv, table or json with --statistics", format);
    }
    ApiRequest request{.path = "/v1/query", .parameters = parameters};
    request.parameters.insert({{"metrics", "all"}, {"top", "1"}});
    TRAFMAT_ASSIGN(const std::string body, client.send_request(request));
    json::object answer = json::parse(body).as_object();
    append_maxima_json(answer);
    for (const char* ranking : {"top_sources", "top_destinations", "top_fan_out", "top_fan_in"}) {
      answer.stable_erase(ranking);
    }
    print_answer(answer, kFormats.at(format));
    return {};
  }

  Status download_links(const std::string& format) const {
    ExportDestination links_file;
    ExportDestination manifest_file;
    TRAFMAT_TRY(links_file.open(output_path));
    if (!manifest_path.empty()) {
      TRAFMAT_TRY(manifest_file.open(manifest_path));
      if (manifest_file.shares_file_with(links_file)) {
        return make_error(ErrorCode::kInvalidArgument, "--manifest={} would replace the export",
                          manifest_path);
      }
    }
    TRAFMAT_ASSIGN(const auto api, client.create_client());
    ApiRequest request{.path = "/v1/export", .parameters = parameters};
    request.parameters["format"] = format;
    ResponseHeaders headers;
    std::uint64_t byte_count = 0;
    Sha256 checksum;
    TRAFMAT_TRY(links_file.write([&](ExportOutput& output) {
      const auto write_part = [&](const HttpClientResponse& response, std::string_view part) {
        if (headers.empty()) {
          headers = response.headers;
          const auto estimate = parse_integer("estimate", headers["trafmat-estimated-bytes"]);
          output.set_estimated_bytes(estimate ? *estimate : 0);
        }
        if (!manifest_path.empty()) {
          checksum.add_bytes(part);
        }
        byte_count += part.size();
        return output.write_bytes(as_byte_span(part));
      };
      return api->stream_response(request, write_part);
    }));
    const std::string summary = format_export_summary(headers, byte_count);
    if (!manifest_path.empty()) {
      json::object manifest = convert_export_headers(headers);
      manifest["parameters"] = json::value_from(request.parameters);
      manifest["bytes"] = byte_count;
      manifest["sha256"] = checksum.finish_digest();
      TRAFMAT_TRY(manifest_file.write([&](ExportOutput& output) {
        return output.write_bytes(as_byte_span(json::serialize(manifest) + "\n"));
      }));
      TRAFMAT_TRY(manifest_file.commit());
    }
    // Nothing may fail after this, because a failure promises an unchanged file.
    TRAFMAT_TRY(links_file.commit());
    std::fputs(summary.c_str(), stderr);
    return {};
  }

  Status run() const {
    TRAFMAT_ASSIGN(const std::string format, select_export_format(requested_format, output_path));
    return prints_statistics ? print_statistics(format) : download_links(format);
  }
};

const CommandRegistration kRegistration(
    "export",
    {"Write the anonymized matrix of windows or a time range to a file",
     "  export TRAFMAT_CLUSTER=cluster.json\n"
     "  trafmat export --level 20 --index 5 > links.csv\n"
     "  trafmat export --from=-5m --sources 135.242.180.132 -o peers.csv\n"
     "  trafmat export --level 27 --at=-1h --format grb -o matrix.grb --manifest matrix.json\n"
     "  trafmat export --level 23 --feeds 0 --format tar --byte-order swapped -o challenge.tar",
     &configure_command<ExportCommand>});

}  // namespace
}  // namespace trafmat
