#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"

// Reads the members from the data of a stopped etcd member.
namespace trafmat {

struct EtcdMemberEntry {
  std::uint64_t id = 0;
  std::string name;  // Empty if the member was added and has not started.
  std::string peer_url;
  bool has_started = false;
};

struct EtcdMemberList {
  std::vector<EtcdMemberEntry> members;
  std::set<std::uint64_t> removed_ids;

  // Each returns nullptr if `members` has no such entry.
  [[nodiscard]] const EtcdMemberEntry* find_by_id(std::uint64_t id) const;
  [[nodiscard]] const EtcdMemberEntry* find_by_url(const std::string& peer_url) const;
};

// Parses a member as etcd stores it and serves it to its peers.
Result<EtcdMemberEntry> parse_etcd_member(const boost::json::value& member);

// Omits the changes that are only in the write-ahead log. Returns kCorrupt for an unknown format.
Result<EtcdMemberList> read_stored_members(const std::filesystem::path& data_directory);

}  // namespace trafmat
