#include "log/recovery/saved_membership.h"

#include <xxhash.h>

#include <string>

#include "common/file.h"

namespace trafmat {

namespace {

constexpr std::uint32_t kFormatVersion = 1;

std::uint64_t compute_checksum(const wire::log::MembershipFile& file) {
  return XXH3_64bits(file.membership().data(), file.membership().size());
}

}  // namespace

wire::log::SavedMembership to_wire(const SavedMembership& membership) {
  wire::log::SavedMembership message;
  message.set_cluster_id(membership.cluster_id);
  message.set_placement_version(membership.placement_version);
  message.mutable_nodes()->Add(membership.nodes.begin(), membership.nodes.end());
  message.mutable_draining_nodes()->Add(membership.draining_nodes.begin(),
                                        membership.draining_nodes.end());
  message.set_is_repair_pending(membership.is_repair_pending);
  return message;
}

SavedMembership from_wire(const wire::log::SavedMembership& message) {
  return {.cluster_id = message.cluster_id(),
          .placement_version = message.placement_version(),
          .nodes = {message.nodes().begin(), message.nodes().end()},
          .draining_nodes = {message.draining_nodes().begin(), message.draining_nodes().end()},
          .is_repair_pending = message.is_repair_pending()};
}

Status write_membership(const std::filesystem::path& path, const SavedMembership& membership) {
  wire::log::MembershipFile file;
  file.set_format_version(kFormatVersion);
  file.set_membership(to_wire(membership).SerializeAsString());
  file.set_checksum(compute_checksum(file));
  return write_file_atomically(path, file.SerializeAsString());
}

std::optional<SavedMembership> read_membership(const std::filesystem::path& path) {
  const Result<std::string> bytes = read_file(path);
  wire::log::MembershipFile file;
  wire::log::SavedMembership message;
  if (!bytes.ok() || !file.ParseFromString(*bytes) || file.format_version() != kFormatVersion ||
      file.checksum() != compute_checksum(file) || !message.ParseFromString(file.membership())) {
    return std::nullopt;
  }
  return from_wire(message);
}

}  // namespace trafmat
