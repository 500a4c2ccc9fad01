#include "server/node_config.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <sstream>
#include <variant>

#include "common/file.h"
#include "common/list_text.h"
#include "common/text.h"
#include "rpc/address.h"
#include "server/deployment/toml_editor.h"
#include "server/feed_name_table.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;
using StringList = std::vector<std::string>;

constexpr std::int64_t kFormatVersion = 1;
constexpr auto kGeneratedKeys = std::to_array<std::string_view>(
    {"node_id", "http_address", "rpc_address", "etcd_endpoints", "initial_feed_names"});
// Files of format version 1 may have these.
constexpr auto kObsoleteKeys =
    std::to_array<std::string_view>({"dedicated_feeds", "preferred_feeds"});

struct IntegerField {
  std::uint32_t* value;
  std::uint32_t minimum;
  std::uint32_t maximum;
};

// std::uint64_t fields are byte sizes.
using Field = std::variant<IntegerField, std::uint64_t*, std::chrono::milliseconds*, Duration*,
                           std::string*, Path*, StringList*>;

std::map<std::string_view, Field> get_fields(NodeConfig& config) {
  ClusterConfig& cluster = config.cluster;
  LogConfig& log = config.log;
  return {
      {"node_id", IntegerField{&cluster.node_id, 0, kMaxNodeCount - 1}},
      {"initial_node_count", IntegerField{&cluster.initial_node_count, 1, kMaxNodeCount}},
      {"initial_feed_count", IntegerField{&cluster.initial_feed_count, 1, kMaxFeedCount}},
      {"initial_feed_names", &config.initial_feed_names},
      {"weight", IntegerField{&cluster.weight, 0, 100'000}},
      {"zone", &cluster.zone},
      {"max_cell_count", IntegerField{&cluster.max_cell_count, 2, kMaxNodeCount}},
      // 1 saves the holders' memory and merges. It is off because queries then use more nodes,
      // which takes a third more CPU time with 192. Use it if memory is scarce (journal/cells.md).
      {"cell_stage_count", IntegerField{&cluster.cell_stage_count, 1, 2}},
      {"balance_interval", &cluster.balance_interval},
      {"http_address", &cluster.http_address},
      {"rpc_address", &cluster.rpc_address},
      {"listen_host", &config.listen_host},
      {"data_directory", &config.data_directory},
      {"key_file", &config.key_file},
      {"credentials_file", &config.credentials_file},
      {"ca_file", &config.tls.ca_file},
      {"certificate_file", &config.tls.certificate_file},
      {"private_key_file", &config.tls.private_key_file},
      {"etcd_endpoints", &cluster.etcd_endpoints},
      {"etcd_ca_file", &cluster.etcd_tls.ca_file},
      {"etcd_certificate_file", &cluster.etcd_tls.certificate_file},
      {"etcd_private_key_file", &cluster.etcd_tls.private_key_file},
      {"failure_timeout", &cluster.failure_timeout},
      {"memory_limit", &config.memory_limit_bytes},
      {"preallocated_memory", &config.preallocated_bytes},
      {"worker_threads", IntegerField{&config.worker_thread_count, 0, 1024}},
      {"io_threads", IntegerField{&config.io_thread_count, 0, 64}},
      {"disclosure_interval", &config.disclosure_interval},
      {"standby_level", IntegerField{&config.standby_level, 0, 25}},
      {"disk_reserve", &config.store.reserve_bytes},
      {"disk_quota", &config.store.quota_bytes},
      {"retention_size", &log.feed_retention.max_bytes},
      {"retention_age", &log.feed_retention.max_age},
      {"summary_retention_size", &log.publisher_retention.max_bytes},
      {"summary_retention_age", &log.publisher_retention.max_age},
      {"rollup_retention_size", &log.rollup_retention.max_bytes},
      {"rollup_retention_age", &log.rollup_retention.max_age},
      {"segment_size", &log.segment_bytes},
      {"log_members", IntegerField{&log.member_count, 3, 5}},
      {"repair_delay", &log.repair_delay},
      {"repair_rate", &log.repair_bytes_per_second},
      {"scrub_rate", &log.scrub_bytes_per_second},
      {"scrub_interval", &log.scrub_interval},
  };
}

std::vector<Path*> get_path_fields(NodeConfig& config) {
  std::vector<Path*> paths;
  for (const auto& [key, field] : get_fields(config)) {
    if (Path* const* path = std::get_if<Path*>(&field); path != nullptr && !(*path)->empty()) {
      paths.push_back(*path);
    }
  }
  return paths;
}

struct FieldParser {
  std::string_view key;
  std::string_view text;

  Status operator()(IntegerField field) const {
    TRAFMAT_ASSIGN(*field.value, parse_integer(key, text, field.minimum, field.maximum));
    return {};
  }
  Status operator()(std::uint64_t* field) const {
    TRAFMAT_ASSIGN(*field, parse_byte_size(key, text));
    return {};
  }
  template <typename Period>
  Status operator()(std::chrono::duration<std::int64_t, Period>* field) const {
    TRAFMAT_ASSIGN(*field, parse_duration(key, text == "0" ? "0s" : text));
    return {};
  }
  Status operator()(StringList* field) const {
    *field = split_list(text);
    std::erase(*field, "");
    return {};
  }
  template <typename Text>
  Status operator()(Text* field) const {
    *field = text;
    return {};
  }
};

// Returns the value in TOML syntax.
struct FieldFormatter {
  std::string operator()(IntegerField field) const { return std::to_string(*field.value); }
  std::string operator()(const std::uint64_t* field) const {
    return *field % (1 << 20) == 0 ? fmt::format("'{}MiB'", *field >> 20) : std::to_string(*field);
  }
  template <typename Period>
  std::string operator()(const std::chrono::duration<std::int64_t, Period>* field) const {
    return fmt::format("'{}s'", to_seconds(*field));
  }
  std::string operator()(const std::string* field) const {
    return (std::ostringstream() << toml::value(*field)).str();
  }
  std::string operator()(const Path* field) const { return (*this)(&field->native()); }
  std::string operator()(const StringList* field) const {
    toml::array items;
    items.insert(items.end(), field->begin(), field->end());
    return (std::ostringstream() << items).str();
  }
};

Status apply_setting(std::string_view key, std::string_view text, NodeConfig& config) {
  if (std::ranges::count(kObsoleteKeys, key) > 0) {
    if (!text.empty()) {
      spdlog::warn("configuration key \"{}\" has no effect any more; remove it", key);
    }
    return {};
  }
  const auto fields = get_fields(config);
  const auto field = fields.find(key);
  if (field == fields.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown configuration key \"{}\"", key);
  }
  TRAFMAT_TRY(std::visit(FieldParser{key, text}, field->second));
  return key == "zone" ? validate_zone(text) : Status();
}

Result<std::string> convert_to_text(std::string_view key, const toml::node& node) {
  if (node.is_string()) {
    return node.as_string()->get();
  }
  if (node.is_integer()) {
    return std::to_string(node.as_integer()->get());
  }
  if (node.is_floating_point()) {
    const double number = node.as_floating_point()->get();
    return number == std::floor(number) ? fmt::format("{:.0f}", number) : std::to_string(number);
  }
  if (const toml::array* items = node.as_array()) {
    StringList texts;
    for (const toml::node& item : *items) {
      TRAFMAT_ASSIGN(texts.emplace_back(), convert_to_text(key, item));
    }
    return fmt::format("{}", fmt::join(texts, ","));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "configuration key \"{}\" must be a string, a number or a list", key);
}

Status validate_addresses(std::string_view key, const StringList& addresses, const TlsFiles& tls,
                          std::string_view tls_key_prefix) {
  const bool has_all_files =
      tls.is_enabled() && !tls.certificate_file.empty() && !tls.private_key_file.empty();
  const bool has_any_file =
      tls.is_enabled() || !tls.certificate_file.empty() || !tls.private_key_file.empty();
  for (const std::string& text : addresses) {
    TRAFMAT_ASSIGN(const HostPort address, parse_host_port(text));
    if ((has_any_file || !address.is_loopback()) && !has_all_files) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{0}={1} requires TLS: set {2}ca_file, {2}certificate_file and "
                        "{2}private_key_file, or run `trafmat init`",
                        key, text, tls_key_prefix);
    }
  }
  return {};
}

Status validate_config(const NodeConfig& config) {
  const ClusterConfig& cluster = config.cluster;
  for (const auto& [key, is_missing] : std::initializer_list<std::pair<std::string_view, bool>>{
           {"data_directory", config.data_directory.empty()},
           {"key_file", config.key_file.empty()},
           {"http_address", cluster.http_address.empty()},
           {"rpc_address", cluster.rpc_address.empty()},
           {"etcd_endpoints", cluster.etcd_endpoints.empty()},
           {"credentials_file", config.tls.is_enabled() && config.credentials_file.empty()}}) {
    if (is_missing) {
      return make_error(ErrorCode::kInvalidArgument, "configuration key \"{}\" is required", key);
    }
  }
  TRAFMAT_TRY(validate_addresses("http_address", {cluster.http_address}, config.tls, ""));
  TRAFMAT_TRY(validate_addresses("rpc_address", {cluster.rpc_address}, config.tls, ""));
  TRAFMAT_TRY(
      validate_addresses("etcd_endpoints", cluster.etcd_endpoints, cluster.etcd_tls, "etcd_"));
  TRAFMAT_TRY(FeedNameTable::create_initial(config.initial_feed_names));
  if (config.initial_feed_names.size() > cluster.initial_feed_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "initial_feed_names has {} entries, more than initial_feed_count={}",
                      config.initial_feed_names.size(), cluster.initial_feed_count);
  }
  if (config.standby_level != 0 && config.standby_level != kMinLevel &&
      config.standby_level < kSplitLevel) {
    return make_error(ErrorCode::kInvalidArgument, "standby_level={} must be 0, {} or at least {}",
                      config.standby_level, kMinLevel, kSplitLevel);
  }
  if (config.disclosure_interval > std::chrono::seconds(2)) {
    return make_error(ErrorCode::kInvalidArgument, "disclosure_interval must be at most 2s");
  }
  if (config.preallocated_bytes > config.memory_limit_bytes / 4 * 3) {
    return make_error(ErrorCode::kInvalidArgument,
                      "preallocated_memory={} requires a memory_limit of at least 4/3 of that",
                      format_byte_size(config.preallocated_bytes));
  }
  if (config.memory_limit_bytes != 0 && config.memory_limit_bytes < kMinMemoryLimitBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "memory_limit={} must be at least {}; a busy node would exceed a lower limit",
                      format_byte_size(config.memory_limit_bytes),
                      format_byte_size(kMinMemoryLimitBytes));
  }
  if (config.log.segment_bytes == 0 || config.log.repair_bytes_per_second == 0 ||
      config.log.scrub_bytes_per_second == 0 || cluster.failure_timeout == Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment_size, repair_rate, scrub_rate and failure_timeout must not be 0");
  }
  return {};
}

// Leaves paths as they are written.
Result<NodeConfig> parse_settings(const std::string& text) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "line {}: {}", error.source().begin.line,
                      error.description());
  }
  if (table["format_version"].value_or(kFormatVersion) != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "format_version must be {}", kFormatVersion);
  }
  table.erase("format_version");
  NodeConfig config;
  for (const auto& [key, node] : table) {
    const Result<std::string> value = convert_to_text(key, node);
    if (const Status status = value ? apply_setting(key, *value, config) : value.error(); !status) {
      return make_error(status.error().code, "line {}: {}", node.source().begin.line,
                        status.error().message);
    }
  }
  if (!table.contains("node_id")) {
    return make_error(ErrorCode::kInvalidArgument, "configuration key \"node_id\" is required");
  }
  return config;
}

}  // namespace

Result<NodeConfig> read_unresolved_node_config(const Path& path) {
  TRAFMAT_ASSIGN(const std::string text, read_file(path));
  Result<NodeConfig> config = parse_settings(text);
  if (const Status status = config ? validate_config(*config) : config.error(); !status) {
    return make_error(status.error().code, "{}: {}", path.string(), status.error().message);
  }
  return config;
}

Result<NodeConfig> read_node_config(const Path& path) {
  TRAFMAT_ASSIGN(NodeConfig config, read_unresolved_node_config(path));
  for (Path* field : get_path_fields(config)) {
    *field = std::filesystem::weakly_canonical(path.parent_path() / *field);
  }
  return config;
}

Status write_node_config(const Path& path, NodeConfig config, const Path& root) {
  TRAFMAT_TRY(validate_config(config));
  for (Path* field : get_path_fields(config)) {
    if (field->is_absolute() && root.is_absolute() &&
        *field->lexically_relative(root).begin() != "..") {
      *field = field->lexically_relative(path.parent_path());
    }
  }
  std::string text = fmt::format("format_version = {}\nnode_id = 0\n", kFormatVersion);
  if (std::filesystem::exists(path)) {
    TRAFMAT_ASSIGN(text, read_file(path));
  }
  TRAFMAT_ASSIGN(NodeConfig stored_config, parse_settings(text));
  const auto stored_fields = get_fields(stored_config);
  for (const auto& [key, field] : get_fields(config)) {
    const std::string value = std::visit(FieldFormatter(), field);
    if (value != std::visit(FieldFormatter(), stored_fields.at(key))) {
      set_toml_value(key, value, text);
    }
  }
  return write_file_atomically(path, text, 0644);
}

bool has_equal_settings(NodeConfig first, NodeConfig second) {
  const auto second_fields = get_fields(second);
  return std::ranges::all_of(get_fields(first), [&](const auto& entry) {
    return std::visit(FieldFormatter(), entry.second) ==
           std::visit(FieldFormatter(), second_fields.at(entry.first));
  });
}

Status apply_settings(const std::vector<std::string>& assignments, NodeConfig& config) {
  for (const std::string_view assignment : assignments) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument, "setting \"{}\" must have the form key=value",
                        assignment);
    }
    const std::string_view key = assignment.substr(0, separator);
    if (std::ranges::count(kGeneratedKeys, key) > 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} follows from other options, and cannot be set with --set", key);
    }
    TRAFMAT_TRY(apply_setting(key, assignment.substr(separator + 1), config));
  }
  return {};
}

}  // namespace trafmat
