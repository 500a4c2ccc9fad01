#include "server/deployment/etcd_database.h"

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <map>
#include <stdexcept>

#include "common/bytes.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Reads the top-level buckets of a bbolt file of format version 2. Throws if it is damaged.
class BoltReader {
 public:
  using Entries = std::map<std::string, std::string>;

  explicit BoltReader(const std::filesystem::path& path)
      : file_size_(std::filesystem::file_size(path)), file_(path, std::ios::binary) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    if (read_integer<std::uint64_t>(kPageHeaderBytes) != kVersionAndMagic) {
      throw std::runtime_error("not a bbolt file of version 2");
    }
    page_size_ = read_integer<std::uint32_t>(kPageSizeOffset);
    // Transactions write the two meta pages alternately.
    const bool is_first_newer = read_integer<std::uint64_t>(kTransactionIdOffset) >
                                read_integer<std::uint64_t>(page_size_ + kTransactionIdOffset);
    visit_bucket((is_first_newer ? 0 : page_size_) + kRootBucketOffset, buckets_);
  }

  Entries read_bucket(const std::string& name) {
    Extents extents;
    if (const auto bucket = buckets_.find(name); bucket != buckets_.end()) {
      visit_bucket(bucket->second.offset, extents);
    }
    Entries entries;
    for (const auto& [key, value] : extents) {
      entries[key] = read_bytes(value);
    }
    return entries;
  }

 private:
  static constexpr std::uint64_t kVersionAndMagic = 0x2'ed0c'daed;
  // Within a meta page.
  static constexpr std::uint64_t kPageSizeOffset = 24;
  static constexpr std::uint64_t kRootBucketOffset = 32;
  static constexpr std::uint64_t kTransactionIdOffset = 64;
  static constexpr std::uint64_t kPageHeaderBytes = 16;    // u64 id, u16 flags, u16 count, u32
  static constexpr std::uint64_t kBucketHeaderBytes = 16;  // u64 root page, u64
  static constexpr std::uint64_t kElementBytes = 16;
  static constexpr std::uint16_t kBranchFlag = 1;
  static constexpr std::uint16_t kLeafFlag = 2;

  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };
  using Extents = std::map<std::string, Extent>;  // Of the values, by key.

  std::string read_bytes(Extent extent) {
    if (extent.offset > file_size_ || extent.size > file_size_ - extent.offset) {
      throw std::runtime_error(fmt::format("the data at offset={} is truncated", extent.offset));
    }
    std::string bytes(extent.size, '\0');
    file_.seekg(static_cast<std::streamoff>(extent.offset)).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  template <typename Integer>
  Integer read_integer(std::uint64_t offset) {
    return load_unaligned<Integer>(read_bytes({offset, sizeof(Integer)}).data());
  }

  // A bucket without a root page has its only page behind its header.
  void visit_bucket(std::uint64_t offset, Extents& output) {
    const auto root_page = read_integer<std::uint64_t>(offset);
    visit_page(root_page == 0 ? offset + kBucketHeaderBytes : root_page * page_size_, output);
  }

  void visit_page(std::uint64_t offset, Extents& output) {
    const auto flags = read_integer<std::uint16_t>(offset + 8);
    if ((flags != kBranchFlag && flags != kLeafFlag) || !visited_offsets_.insert(offset).second) {
      throw std::runtime_error(fmt::format("the page at offset={} is invalid", offset));
    }
    const auto element_count = read_integer<std::uint16_t>(offset + 10);
    for (std::uint64_t index = 0; index < element_count; ++index) {
      const std::uint64_t element = offset + kPageHeaderBytes + index * kElementBytes;
      if (flags == kBranchFlag) {  // u32 key position, u32 key size, u64 child page
        visit_page(read_integer<std::uint64_t>(element + 8) * page_size_, output);
      } else {  // u32 flags, u32 key position, u32 key size, u32 value size
        const Extent key{element + read_integer<std::uint32_t>(element + 4),
                         read_integer<std::uint32_t>(element + 8)};
        output[read_bytes(key)] = {key.offset + key.size,
                                   read_integer<std::uint32_t>(element + 12)};
      }
    }
  }

  std::uint64_t file_size_;
  std::ifstream file_;
  std::uint64_t page_size_ = 0;
  std::set<std::uint64_t> visited_offsets_;
  Extents buckets_;
};

}  // namespace

const EtcdMemberEntry* EtcdMemberList::find_by_id(std::uint64_t id) const {
  const auto member = std::ranges::find(members, id, &EtcdMemberEntry::id);
  return member == members.end() ? nullptr : &*member;
}

const EtcdMemberEntry* EtcdMemberList::find_by_url(const std::string& peer_url) const {
  const auto member = std::ranges::find(members, peer_url, &EtcdMemberEntry::peer_url);
  return member == members.end() ? nullptr : &*member;
}

Result<EtcdMemberEntry> parse_etcd_member(const json::value& member) try {
  const json::object& fields = member.as_object();
  return EtcdMemberEntry{
      .id = fields.at("id").to_number<std::uint64_t>(),
      .name = fields.contains("name") ? fields.at("name").as_string().c_str() : "",
      .peer_url = fields.at("peerURLs").at(0).as_string().c_str(),
      // A member publishes its client URLs when it first joins.
      .has_started = fields.contains("clientURLs")};
} catch (const std::exception&) {
  return make_error(ErrorCode::kCorrupt, "{} is not an etcd member", json::serialize(member));
}

Result<EtcdMemberList> read_stored_members(const std::filesystem::path& data_directory) try {
  BoltReader reader(data_directory / "member" / "snap" / "db");
  EtcdMemberList list;
  for (const auto& [key, value] : reader.read_bucket("members")) {
    TRAFMAT_ASSIGN(list.members.emplace_back(), parse_etcd_member(json::parse(value)));
  }
  for (const auto& [key, value] : reader.read_bucket("members_removed")) {
    list.removed_ids.insert(std::stoull(key, nullptr, 16));
  }
  return list;
} catch (const std::exception& error) {
  return make_error(ErrorCode::kCorrupt, "cannot read member/snap/db in ETCD_DATA_DIR={}: {}",
                    data_directory.string(), error.what());
}

}  // namespace trafmat
