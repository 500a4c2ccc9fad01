#include "common/cluster_file.h"

#include <algorithm>
#include <boost/json.hpp>

#include "common/file.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 1;

// Throws if `key` is present with another type.
template <typename T>
T get_optional_field(const json::value& object, std::string_view key, const T& fallback = {}) {
  const json::value* field = object.as_object().if_contains(key);
  return field != nullptr ? json::value_to<T>(*field) : fallback;
}

// Throws if the document is malformed, after setting `location` to the entry at fault.
ClusterFile convert_document(const json::value& document, const std::filesystem::path& directory,
                             std::string& location) {
  const auto get_path = [&](const json::value& object, std::string_view key) {
    const auto text = get_optional_field<std::string>(object, key);
    return text.empty() ? std::filesystem::path() : directory / text;
  };
  ClusterFile cluster{.key_file = get_path(document, "key_file"),
                      .ca_file = get_path(document, "ca_file")};
  for (const json::value& node : document.at("nodes").as_array()) {
    location = fmt::format("nodes[{}]", cluster.nodes.size());
    cluster.nodes.push_back({.id = json::value_to<NodeId>(node.at("id")),
                             .pid = get_optional_field<int>(node, "pid"),
                             .http_address = json::value_to<std::string>(node.at("http_address")),
                             .rpc_address = get_optional_field<std::string>(node, "rpc_address"),
                             .config_path = get_path(node, "config_path"),
                             .data_directory = get_path(node, "data_directory"),
                             .zone = get_optional_field<std::string>(node, "zone")});
  }
  location = "etcd";
  for (const json::value& member : get_optional_field<json::array>(document, "etcd")) {
    cluster.etcd.push_back(
        {.pid = get_optional_field<int>(member, "pid"),
         .client_address = json::value_to<std::string>(member.at("client_address")),
         .zone = get_optional_field<std::string>(member, "zone")});
  }
  return cluster;
}

}  // namespace

Result<ClusterFile> read_cluster_file(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
  json::error_code error;
  json::stream_parser parser;
  const std::size_t parsed_bytes = parser.write(text, error);
  if (!error) {
    parser.finish(error);
  }
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a cluster file: line {}: {}",
                      path.string(), 1 + std::ranges::count(text.substr(0, parsed_bytes), '\n'),
                      error.message());
  }
  std::string location = "the top level";
  try {
    const json::value document = parser.release();
    const int version = get_optional_field(document, "format_version", kFormatVersion);
    if (version != kFormatVersion) {
      return make_error(ErrorCode::kInvalidArgument, "{} has format_version={}, expected {}",
                        path.string(), version, kFormatVersion);
    }
    ClusterFile cluster = convert_document(document, path.parent_path(), location);
    if (cluster.nodes.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} lists no nodes", path.string());
    }
    return cluster;
  } catch (const std::exception&) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a cluster file: {} is malformed; expected a list \"nodes\" of "
                      "objects with an integer id and an http_address",
                      path.string(), location);
  }
}

Status write_cluster_file(const std::filesystem::path& path, const ClusterFile& cluster) {
  json::array nodes;
  for (const ClusterFileNode& node : cluster.nodes) {
    nodes.emplace_back(json::object{{"id", node.id},
                                    {"pid", node.pid},
                                    {"http_address", node.http_address},
                                    {"rpc_address", node.rpc_address},
                                    {"config_path", node.config_path.string()},
                                    {"data_directory", node.data_directory.string()},
                                    {"zone", node.zone}});
  }
  json::array etcd;
  for (const ClusterFileEtcdMember& member : cluster.etcd) {
    etcd.emplace_back(json::object{
        {"pid", member.pid}, {"client_address", member.client_address}, {"zone", member.zone}});
  }
  const json::object document{{"format_version", kFormatVersion},
                              {"nodes", nodes},
                              {"etcd", etcd},
                              {"key_file", cluster.key_file.string()},
                              {"ca_file", cluster.ca_file.string()}};
  return write_file_atomically(path, json::serialize(document) + "\n", 0644);
}

}  // namespace trafmat
