#pragma once

#include <sys/types.h>

#include <boost/json/object.hpp>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/log_record.h"
#include "common/result.h"
#include "query/explore/audit_record.h"

namespace trafmat {

// By origin: a hash of the set of that node's records.
using AuditDigests = std::map<NodeId, std::uint64_t>;

// Each line of the text has a key's time and checksum, in decimal. Parsing ends at a damaged line.
[[nodiscard]] std::string format_audit_keys(const std::set<AuditKey>& keys);
[[nodiscard]] std::vector<AuditKey> parse_audit_keys(const std::string& text);

// A line, without its newline, that makes the AuditFile that has it expect the record of `key`.
[[nodiscard]] std::string format_lost_key_line(AuditKey key);
[[nodiscard]] std::optional<AuditKey> parse_lost_key_line(const std::string& line);

// Returns the text of the expected keys of the AuditFile at `path`, without changing any file, or
// nullopt if they are unknown.
[[nodiscard]] std::optional<std::string> read_expected_audit_keys(
    const std::filesystem::path& path);

// One node's audit records, one per line, with an index in memory. A damaged, torn or unreadable
// line counts as absent. A missing file has no records. Blocking, and not thread-safe.
//
// A file that is emptied, cut or rolled back loses its last record. So a second file, with the
// extension `.expected`, has the *expected keys*: that of each origin's last record, and those of
// earlier last records that are absent.
class AuditFile {
 public:
  // Applied to the fields of a record of format 1. Every node must compute the same result.
  using Upgrader = std::function<void(boost::json::object&)>;

  AuditFile(std::filesystem::path path, Upgrader upgrader)
      : path_(std::move(path)), upgrader_(std::move(upgrader)) {}

  // Returns once `record` is durable.
  Status append_record(const std::string& record);

  // As append_record(), for each intact one of `records` that the file lacks.
  Status restore_records(std::span<const std::string> records);

  Result<AuditDigests> get_digests();

  // Returns the oldest `limit` keys after `after` of the records of `origin`.
  Result<std::vector<AuditKey>> list_keys(NodeId origin, AuditKey after, std::size_t limit);

  // Returns those of `keys` that the file lacks.
  Result<std::vector<AuditKey>> find_missing_keys(std::vector<AuditKey> keys);

  // Removes keys from the end of `keys`, and returns about `max_bytes` of their intact records.
  Result<std::vector<std::string>> read_records(std::vector<AuditKey>& keys, std::size_t max_bytes);

  // Returns the newest records that are older than `before`.
  Result<AuditPage> read_page(AuditKey before, std::size_t limit);

  // Whether read errors may have hidden records from the last read_page().
  [[nodiscard]] bool has_unreadable_lines() const { return !unreadable_ranges_.empty(); }

  // Counts the damaged lines, truncations and replacements of the file that this object has found.
  [[nodiscard]] std::size_t get_damage_count() const {
    return damaged_offsets_.size() + truncation_count_;
  }

  // Increases whenever the record of another expected key is found to be absent.
  [[nodiscard]] std::size_t get_loss_count() const { return loss_count_; }

  // Returns the expected keys of absent records.
  Result<std::vector<AuditKey>> list_lost_keys();

  [[nodiscard]] const std::set<AuditKey>& get_expected_keys() const { return expected_keys_; }
  Status add_expected_keys(std::span<const AuditKey> keys);

  // Makes the next call verify the whole file again.
  void clear_index();

 private:
  struct Entry {
    NodeId origin = 0;
    std::uint32_t byte_count = 0;
    std::uint64_t offset = 0;
  };

  // Indexes the lines that were added since the last call, converts those of format 1, and updates
  // the expected keys.
  Status update_index();
  Status index_file();
  void update_expected_keys();
  // Both return whether a line has format 1.
  Result<bool> index_new_lines();
  Result<bool> index_lines(int descriptor, OffsetRange range);
  Status convert_file();
  [[nodiscard]] std::optional<std::string> upgrade_line(const std::string& line) const;
  // Removes a damaged record from the index, so that another node restores it.
  Result<std::optional<std::string>> read_record(int descriptor, AuditKey key);

  const std::filesystem::path path_;
  const Upgrader upgrader_;
  std::map<AuditKey, Entry> index_;
  AuditDigests digests_;
  std::vector<OffsetRange> unreadable_ranges_;  // Of whole lines.
  std::set<std::uint64_t> damaged_offsets_;     // Outlasts clear_index().
  std::size_t truncation_count_ = 0;
  std::map<NodeId, AuditKey> last_keys_;  // By origin, of the last line that was indexed.
  std::set<AuditKey> expected_keys_;
  std::set<AuditKey> lost_keys_;  // Those of expected_keys_ whose records are absent.
  std::size_t loss_count_ = 0;
  std::optional<std::string> stored_expected_keys_;  // Unset until their file has been read.
  std::uint64_t indexed_bytes_ = 0;
  ino_t indexed_inode_ = 0;
};

}  // namespace trafmat
