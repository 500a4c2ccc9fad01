#include "server/deployment/etcd_start_record.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <vector>

#include "capture/files/file_status.h"
#include "common/file.h"
#include "common/text.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

// Both files have this line, the start count, and then one value per line: the directory's
// identity, or the used tokens.
constexpr std::string_view kHeader = "format_version=2";
// Its second line is no start count.
constexpr std::string_view kVersion1Header = "format_version=1";
// etcd's default, which earlier releases used.
constexpr const char* kDefaultClusterToken = "etcd-cluster";

struct RecordFile {
  std::uint64_t start_count = 0;
  std::set<std::string> values;
};

Result<RecordFile> read_record_file(const Path& path) {
  if (!std::filesystem::exists(path)) {
    return RecordFile();
  }
  TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  if (lines.size() >= 2 && lines[0] == kVersion1Header) {
    return RecordFile{0, {lines.begin() + 2, lines.end()}};
  }
  if (lines.size() >= 2 && lines[0] == kHeader) {
    if (const auto start_count = parse_integer("start_count", lines[1])) {
      return RecordFile{*start_count, {lines.begin() + 2, lines.end()}};
    }
  }
  return make_error(ErrorCode::kCorrupt, "{} does not have {}; delete it if it is damaged",
                    path.string(), kHeader);
}

Status write_record_file(const Path& path, const RecordFile& file) {
  return write_file_atomically(
      path, fmt::format("{}\n{}\n{}\n", kHeader, file.start_count, fmt::join(file.values, "\n")),
      0644);
}

Path get_identity_file(const EtcdDirectory& directory) {
  return directory.get_member_directory() / "trafmat-identity";
}

// The birth time is 0 on a file system that stores none. Device numbers can change at a boot.
Result<std::string> read_identity(const EtcdDirectory& directory) {
  TRAFMAT_ASSIGN(const FileStatus status, read_file_status(directory.get_member_directory()));
  return fmt::format("inode={} birth_time={}.{:09}", status.id.inode, status.id.birth_seconds,
                     status.id.birth_nanoseconds);
}

}  // namespace

Result<EtcdStartRecord> EtcdStartRecord::read(EtcdDirectory directory, Path state_file) {
  TRAFMAT_ASSIGN(RecordFile state, read_record_file(state_file));
  EtcdStartRecord record;
  record.directory_ = std::move(directory);
  record.state_file_ = std::move(state_file);
  record.start_count_ = state.start_count;
  record.used_tokens_ = std::move(state.values);
  return record;
}

Status EtcdStartRecord::check_token_is_unused(const std::string& cluster_token) const {
  if (cluster_token == kDefaultClusterToken || used_tokens_.contains(cluster_token)) {
    return make_error(ErrorCode::kConflict,
                      "token={} belongs to an earlier etcd. To rebuild etcd, format all members "
                      "with a new token; if a majority of them has its data, follow \"Replace an "
                      "etcd member\" in the runbook",
                      cluster_token);
  }
  return {};
}

Status EtcdStartRecord::check_directory_is_current() const {
  TRAFMAT_ASSIGN(const RecordFile stored, read_record_file(get_identity_file(directory_)));
  TRAFMAT_ASSIGN(const std::string identity, read_identity(directory_));
  std::string evidence;
  if (stored.start_count != 0 && !stored.values.contains(identity)) {
    evidence = fmt::format("it has {}, but had {}", identity, fmt::join(stored.values, " "));
  } else if (stored.start_count < start_count_) {
    evidence = fmt::format("it has start_count={}, but {} has {}", stored.start_count,
                           state_file_.string(), start_count_);
  } else {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} is a copy or a backup ({}), and etcd is never restored. If a majority of "
                    "the members has its own data, follow \"Replace an etcd member\" in the "
                    "runbook; otherwise \"Restore a backup\" or, if the nodes' data is current, "
                    "\"Rebuild etcd\"",
                    directory_.data_directory.string(), evidence);
}

Status EtcdStartRecord::record_start(const std::string& cluster_token) {
  TRAFMAT_ASSIGN(const RecordFile stored, read_record_file(get_identity_file(directory_)));
  TRAFMAT_ASSIGN(const std::string identity, read_identity(directory_));
  start_count_ = std::max(start_count_, stored.start_count) + 1;
  if (!cluster_token.empty()) {
    used_tokens_.insert(cluster_token);
  }
  // In this order, a failure between the writes leaves the directory current.
  TRAFMAT_TRY(write_record_file(get_identity_file(directory_), {start_count_, {identity}}));
  return write_record_file(state_file_, {start_count_, used_tokens_});
}

}  // namespace trafmat
