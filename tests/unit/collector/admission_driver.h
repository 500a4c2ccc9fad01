#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "collector/admission/admission.h"

namespace trafmat {

using Keys = std::vector<RecordKey>;

// How the records of an input reach its Admission. By default, in one read.
struct ReadSchedule {
  std::mt19937_64* random = nullptr;  // Chooses the sizes of reads and commits.
  std::size_t max_crash_count = 0;    // After each, the input is collected again.
  bool grows = false;                 // Whether the input is idle between some reads.
  // The collector crashes for good once it has advanced past this many records.
  std::uint64_t last_offset = UINT64_MAX;
};

struct AdmissionResult {
  [[nodiscard]] bool is_refused() const { return !refusal.empty(); }

  std::vector<std::size_t> sent_indexes;  // Of all runs.
  std::size_t discarded_count = 0;
  std::size_t ambiguous_count = 0;
  PacketLoss loss;  // Of Admission::take_loss().
  std::size_t file_read_count = 0;
  std::size_t rewind_count = 0;
  bool is_shorter_version = false;
  std::string refusal;
  EntryId entry_id = 0;
};

// A feed's ledger table and a file system. Every run of a collector parses the table anew.
class AdmissionDriver {
 public:
  static constexpr std::string_view kCursorKey = "0123456789abcdef";

  explicit AdmissionDriver(std::size_t max_entry_count = InputLedger::kMaxEntryCount)
      : max_entry_count_(max_entry_count) {}

  // Keeps the inode of an existing file. For a ".hdr" path, `keys` are those of make_header_key().
  void write_file(const std::string& path, Keys keys);
  void rename_file(const std::string& path, const std::string& new_path);
  void delete_file(const std::string& path) { files_.erase(path); }
  void delete_all_files() { files_.clear(); }

  [[nodiscard]] InputDescription describe_file(const std::string& path) const;

  AdmissionResult collect_input(const InputDescription& description, const Keys& keys,
                                OverlapPolicy policy = OverlapPolicy::kDefault,
                                const ReadSchedule& schedule = {});
  AdmissionResult collect_file(const std::string& path,
                               OverlapPolicy policy = OverlapPolicy::kDefault,
                               const ReadSchedule& schedule = {}) {
    return collect_input(describe_file(path), files_.at(path).keys, policy, schedule);
  }
  AdmissionResult write_and_collect(const std::string& path, Keys keys,
                                    const ReadSchedule& schedule = {}) {
    write_file(path, std::move(keys));
    return collect_file(path, OverlapPolicy::kDefault, schedule);
  }

  [[nodiscard]] std::vector<wire::LedgerUpdate> get_table() const;
  [[nodiscard]] InputLedger load_ledger() const;
  void commit_updates(InputLedger& ledger);

 private:
  struct File {
    FileStatus status;
    Keys keys;
  };

  // Returns false after a crash.
  bool run_collector(const InputDescription& description, const Keys& keys, OverlapPolicy policy,
                     const ReadSchedule& schedule, std::uint64_t crash_offset,
                     AdmissionResult& result);
  void provide_earlier_keys(Admission& admission, const LedgerEntry& entry) const;

  std::size_t max_entry_count_;
  std::map<std::uint64_t, std::string> table_;
  std::map<std::string, File> files_;
  std::int64_t time_ = 0;
};

}  // namespace trafmat
