#include "storage/log/recovery/saved_membership.h"

#include <xxhash.h>

#include <algorithm>
#include <string>

#include "common/file.h"

namespace trafmat {

namespace {

constexpr std::uint32_t kFormatVersion = 2;

std::uint64_t compute_checksum(const wire::log::MembershipFile& file) {
  return XXH3_64bits(file.membership().data(), file.membership().size());
}

}  // namespace

bool SavedMembership::has_node(NodeId node) const {
  return std::ranges::binary_search(nodes, node);
}

bool SavedMembership::predates_process(NodeId node, Incarnation listed) const {
  // The process that saved this may not have joined, so that its predecessor stayed listed.
  const auto predecessor = node_incarnations.find(node);
  return incarnation != 0 && listed != 0 && listed != incarnation &&
         (predecessor == node_incarnations.end() || listed != predecessor->second);
}

wire::log::SavedMembership to_wire(const SavedMembership& membership) {
  wire::log::SavedMembership message;
  message.set_cluster_id(membership.cluster_id);
  message.set_placement_version(membership.placement_version);
  message.mutable_nodes()->Add(membership.nodes.begin(), membership.nodes.end());
  message.mutable_draining_nodes()->Add(membership.draining_nodes.begin(),
                                        membership.draining_nodes.end());
  message.set_is_repair_pending(membership.is_repair_pending);
  *message.mutable_history() = encode_history(membership.history);
  message.set_incarnation(membership.incarnation);
  message.mutable_node_incarnations()->insert(membership.node_incarnations.begin(),
                                              membership.node_incarnations.end());
  message.set_directory_birth_time(membership.directory_birth_time);
  message.set_feature_version(membership.feature_version);
  message.set_rollback_count(membership.rollback_count);
  for (const FeedInfo& feed : membership.feeds) {
    wire::log::SavedFeed& entry = *message.add_feeds();
    entry.set_id(feed.id);
    entry.set_is_retired(feed.is_retired);
    entry.set_is_initial(feed.is_initial);
  }
  return message;
}

SavedMembership from_wire(const wire::log::SavedMembership& message) {
  std::vector<FeedInfo> feeds;
  for (const wire::log::SavedFeed& entry : message.feeds()) {
    feeds.push_back(
        {.id = entry.id(), .is_retired = entry.is_retired(), .is_initial = entry.is_initial()});
  }
  return {
      .cluster_id = message.cluster_id(),
      .placement_version = message.placement_version(),
      .nodes = {message.nodes().begin(), message.nodes().end()},
      .draining_nodes = {message.draining_nodes().begin(), message.draining_nodes().end()},
      .is_repair_pending = message.is_repair_pending(),
      .history = decode_history(message.history()),
      .incarnation = message.incarnation(),
      .node_incarnations = {message.node_incarnations().begin(), message.node_incarnations().end()},
      .feeds = std::move(feeds),
      .directory_birth_time = message.directory_birth_time(),
      .feature_version = std::max(message.feature_version(), kFirstFeatureVersion),
      .rollback_count = static_cast<RollbackCount>(message.rollback_count())};
}

Status write_membership(const std::filesystem::path& path, const SavedMembership& membership) {
  wire::log::MembershipFile file;
  file.set_format_version(kFormatVersion);
  file.set_membership(to_wire(membership).SerializeAsString());
  file.set_checksum(compute_checksum(file));
  return write_file_through_spare(path, file.SerializeAsString());
}

std::optional<SavedMembership> read_membership(const std::filesystem::path& path) {
  const Result<std::string> bytes = read_file(path);
  wire::log::MembershipFile file;
  wire::log::SavedMembership message;
  if (!bytes.ok() || !file.ParseFromString(*bytes) || file.checksum() != compute_checksum(file) ||
      !message.ParseFromString(file.membership()) ||
      file.format_version() != (message.has_history() ? kFormatVersion : 1)) {
    return std::nullopt;
  }
  return from_wire(message);
}

Status check_disk_feature_version(const std::optional<SavedMembership>& membership) {
  // An unsupported lower version only shows that the node was down during a raise.
  if (!membership || membership->feature_version <= get_supported_feature_versions().maximum) {
    return {};
  }
  return check_feature_version("the data directory", membership->feature_version);
}

}  // namespace trafmat
