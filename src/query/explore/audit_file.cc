#include "query/explore/audit_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <sstream>

#include "common/file.h"

namespace trafmat {
namespace {

using LineVisitor = std::function<Status(const std::string& line, std::uint64_t offset)>;

// The unit in which a file system reports a bad sector.
constexpr std::uint64_t kReadUnitBytes = 4096;
constexpr std::size_t kMaxLostKeyCount = 64;
constexpr std::string_view kLostKeyPrefix = "lost ";

// Calls `visit` with each line of `range`, which begins at a line. Returns the ranges of the lines
// that it skipped because of a bad sector.
Result<std::vector<OffsetRange>> visit_lines(const std::filesystem::path& path, int descriptor,
                                             OffsetRange range, const LineVisitor& visit) {
  std::vector<OffsetRange> skipped_ranges;
  std::string line;
  std::uint64_t line_offset = range.begin;
  bool has_read_error = false;
  const auto finish_line = [&](std::uint64_t end) {
    if (std::exchange(has_read_error, false)) {
      skipped_ranges.push_back({line_offset, end});
    }
    line_offset = end + 1;
    // The bytes after a bad sector are visited too, because they can be a whole line.
    const std::string text = std::exchange(line, {});
    return visit(text, end - text.size());
  };
  std::array<char, kReadUnitBytes> buffer{};
  std::uint64_t offset = range.begin;
  while (offset < range.end) {
    const std::uint64_t end = std::min(round_up(offset + 1, kReadUnitBytes), range.end);
    const ssize_t count =
        ::pread(descriptor, buffer.data(), end - offset, static_cast<off_t>(offset));
    if (count < 0 && errno != EIO && errno != EBADMSG && errno != EUCLEAN) {
      return make_system_error(errno, "read " + path.string());
    }
    if (count == 0) {
      break;
    }
    if (count < 0) {
      has_read_error = true;
      line.clear();
      offset = end;
      continue;
    }
    for (const char character : std::span(buffer).first(count)) {
      if (character == '\n') {
        TRAFMAT_TRY(finish_line(offset));
      } else {
        line += character;
      }
      ++offset;
    }
  }
  if (line_offset < offset) {
    TRAFMAT_TRY(finish_line(offset));
  }
  return skipped_ranges;
}

std::filesystem::path get_expected_keys_path(std::filesystem::path path) {
  return path.replace_extension(".expected");
}

// After a power loss, the file can have its earlier content, or only a part of `text`.
Status replace_file_without_sync(const std::filesystem::path& path, const std::string& text) {
  const std::string partial_path = path.string() + ".partial";
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(partial_path, O_WRONLY | O_CREAT | O_TRUNC));
  TRAFMAT_TRY(write_all(file.get(), as_byte_span(text)));
  if (::rename(partial_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "rename " + partial_path);
  }
  return {};
}

}  // namespace

std::optional<std::string> read_expected_audit_keys(const std::filesystem::path& path) {
  if (Result<std::string> text = read_file(get_expected_keys_path(path))) {
    return std::move(*text);
  }
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT ? std::optional<std::string>("")
                                                              : std::nullopt;
}

std::string format_audit_keys(const std::set<AuditKey>& keys) {
  std::string text;
  for (const AuditKey& key : keys) {
    text += fmt::format("{} {}\n", key.time, key.checksum);
  }
  return text;
}

std::string format_lost_key_line(AuditKey key) {
  return fmt::format("{}{} {}", kLostKeyPrefix, key.time, key.checksum);
}

std::optional<AuditKey> parse_lost_key_line(const std::string& line) {
  if (!line.starts_with(kLostKeyPrefix)) {
    return std::nullopt;
  }
  const std::vector<AuditKey> keys = parse_audit_keys(line.substr(kLostKeyPrefix.size()) + "\n");
  return keys.empty() ? std::nullopt : std::optional(keys.front());
}

std::vector<AuditKey> parse_audit_keys(const std::string& text) {
  std::istringstream lines(text);
  std::vector<AuditKey> keys;
  for (AuditKey key; lines >> key.time >> key.checksum && lines.get() == '\n';) {
    keys.push_back(key);
  }
  return keys;
}

Status AuditFile::append_record(const std::string& record) {
  std::ignore = update_index();  // Before the new line can hide that the file has shrunk.
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path_, O_RDWR | O_CREAT | O_DSYNC));
  off_t offset = ::lseek(file.get(), 0, SEEK_END);
  char last_character = offset == 0 ? '\n' : '\0';
  // A write to a part of an unreadable block fails, or is unreadable too.
  if (offset > 0 && ::pread(file.get(), &last_character, 1, offset - 1) != 1) {
    offset = ::lseek(file.get(), static_cast<off_t>(round_up(offset, kReadUnitBytes)), SEEK_SET);
  }
  if (offset < 0) {
    return make_system_error(errno, "seek " + path_.string());
  }
  const std::string line = (last_character == '\n' ? "" : "\n") + record + "\n";
  TRAFMAT_TRY(write_all(file.get(), as_byte_span(line)));
  TRAFMAT_TRY(sync_directory(path_.parent_path()));
  std::ignore = update_index();
  return {};
}

Status AuditFile::restore_records(std::span<const std::string> records) {
  TRAFMAT_TRY(update_index());
  std::string lines;
  std::vector<AuditKey> keys;
  for (const std::string& record : records) {
    if (const auto info = verify_audit_record(record); info && !index_.contains(info->key)) {
      lines += (lines.empty() ? "" : "\n") + record;
      keys.push_back(info->key);
    }
  }
  if (keys.empty()) {
    return {};
  }
  const std::uint64_t previous_bytes = indexed_bytes_;
  TRAFMAT_TRY(append_record(lines));
  TRAFMAT_ASSIGN(const std::vector<AuditKey> missing_keys, find_missing_keys(keys));
  if (missing_keys.empty()) {
    return {};
  }
  // Otherwise each attempt would add the same records to a disk that fails all reads.
  if (missing_keys == keys && ::truncate(path_.c_str(), static_cast<off_t>(previous_bytes)) == 0) {
    clear_index();
  }
  return make_error(ErrorCode::kIoError, "cannot read back the records restored to {}",
                    path_.string());
}

Result<AuditDigests> AuditFile::get_digests() {
  TRAFMAT_TRY(update_index());
  return digests_;
}

Result<std::vector<AuditKey>> AuditFile::list_keys(NodeId origin, AuditKey after,
                                                   std::size_t limit) {
  TRAFMAT_TRY(update_index());
  std::vector<AuditKey> keys;
  for (auto entry = index_.upper_bound(after); entry != index_.end() && keys.size() < limit;
       ++entry) {
    if (entry->second.origin == origin) {
      keys.push_back(entry->first);
    }
  }
  return keys;
}

Result<std::vector<AuditKey>> AuditFile::find_missing_keys(std::vector<AuditKey> keys) {
  TRAFMAT_TRY(update_index());
  std::erase_if(keys, [this](const AuditKey& key) { return index_.contains(key); });
  return keys;
}

Result<std::vector<std::string>> AuditFile::read_records(std::vector<AuditKey>& keys,
                                                         std::size_t max_bytes) {
  TRAFMAT_TRY(update_index());
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path_, O_RDONLY));
  std::vector<std::string> records;
  for (std::size_t byte_count = 0; !keys.empty() && byte_count < max_bytes; keys.pop_back()) {
    TRAFMAT_ASSIGN(std::optional<std::string> record, read_record(file.get(), keys.back()));
    if (record) {
      byte_count += records.emplace_back(std::move(*record)).size();
    }
  }
  return records;
}

Result<AuditPage> AuditFile::read_page(AuditKey before, std::size_t limit) {
  TRAFMAT_TRY(update_index());
  AuditPage page(limit);
  if (indexed_bytes_ == 0) {
    return page;
  }
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path_, O_RDONLY));
  // A read error can pass.
  for (const OffsetRange range : std::exchange(unreadable_ranges_, {})) {
    if (const Result<bool> result = index_lines(file.get(), range); !result) {
      clear_index();
      return result.error();
    }
  }
  while (!page.is_full() && index_.lower_bound(before) != index_.begin()) {
    before = std::prev(index_.lower_bound(before))->first;
    TRAFMAT_ASSIGN(std::optional<std::string> record, read_record(file.get(), before));
    if (record) {
      page.add_record(before, std::move(*record));
    }
  }
  return page;
}

Result<std::vector<AuditKey>> AuditFile::list_lost_keys() {
  TRAFMAT_TRY(update_index());
  return find_missing_keys({expected_keys_.begin(), expected_keys_.end()});
}

Status AuditFile::add_expected_keys(std::span<const AuditKey> keys) {
  expected_keys_.insert(keys.begin(), keys.end());
  return update_index();
}

void AuditFile::update_expected_keys() {
  const std::filesystem::path path = get_expected_keys_path(path_);
  if (!stored_expected_keys_) {
    const Result<std::string> text = read_file(path);
    for (const AuditKey& key : parse_audit_keys(stored_expected_keys_.emplace(text ? *text : ""))) {
      expected_keys_.insert(key);
    }
  }
  std::erase_if(expected_keys_, [this](const AuditKey& key) { return index_.contains(key); });
  while (expected_keys_.size() > kMaxLostKeyCount) {
    expected_keys_.erase(expected_keys_.begin());
  }
  loss_count_ += std::ranges::includes(lost_keys_, expected_keys_) ? 0 : 1;
  lost_keys_ = expected_keys_;
  for (const auto& [origin, key] : last_keys_) {
    expected_keys_.insert(key);
  }
  // After a failure, as on a full disk, the earlier keys stay valid. An append waits for this
  // write, which needs no sync if the durable records determine all keys.
  if (std::string text = format_audit_keys(expected_keys_);
      text != *stored_expected_keys_ && (lost_keys_.empty() ? replace_file_without_sync(path, text)
                                                            : write_file_atomically(path, text))) {
    stored_expected_keys_ = std::move(text);
  }
}

void AuditFile::clear_index() {
  last_keys_.clear();
  index_.clear();
  digests_.clear();
  unreadable_ranges_.clear();
  indexed_bytes_ = 0;
}

Status AuditFile::update_index() {
  TRAFMAT_TRY(index_file());
  update_expected_keys();
  return {};
}

Status AuditFile::index_file() {
  TRAFMAT_ASSIGN(const bool has_old_format, index_new_lines());
  if (!has_old_format) {
    return {};
  }
  // Until the conversion succeeds, each read upgrades its line.
  if (const Status status = convert_file(); !status) {
    spdlog::warn("cannot convert the audit log: {}", status.error().message);
    return {};
  }
  clear_index();
  TRAFMAT_TRY(index_new_lines());
  return {};
}

Result<bool> AuditFile::index_new_lines() {
  struct stat attributes{};
  if (::stat(path_.c_str(), &attributes) != 0 && errno != ENOENT) {
    return make_system_error(errno, "stat " + path_.string());
  }
  const auto file_bytes = static_cast<std::uint64_t>(attributes.st_size);
  if (std::exchange(indexed_inode_, attributes.st_ino) != attributes.st_ino ||
      file_bytes < indexed_bytes_) {
    truncation_count_ += indexed_bytes_ > 0 ? 1 : 0;
    clear_index();
  }
  if (file_bytes == indexed_bytes_) {
    return false;
  }
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path_, O_RDONLY));
  TRAFMAT_ASSIGN(const bool has_old_format, index_lines(file.get(), {indexed_bytes_, file_bytes}));
  indexed_bytes_ = file_bytes;
  return has_old_format;
}

Result<bool> AuditFile::index_lines(int descriptor, OffsetRange range) {
  bool has_old_format = false;
  const auto index_line = [&](const std::string& line, std::uint64_t offset) {
    if (const std::optional<AuditKey> key = parse_lost_key_line(line)) {
      expected_keys_.insert(*key);
      return Status();
    }
    std::optional<AuditRecordInfo> info = verify_audit_record(line);
    if (const auto upgraded = info ? std::nullopt : upgrade_line(line)) {
      has_old_format = true;
      info = verify_audit_record(*upgraded);
    }
    const Entry entry{info ? info->origin : 0, static_cast<std::uint32_t>(line.size()), offset};
    if (info && index_.try_emplace(info->key, entry).second) {
      digests_[info->origin] ^= info->key.checksum;
      last_keys_[info->origin] = info->key;
    } else if (!info && !line.empty()) {
      damaged_offsets_.insert(offset);
    }
    return Status();
  };
  TRAFMAT_ASSIGN(const auto skipped_ranges, visit_lines(path_, descriptor, range, index_line));
  if (!skipped_ranges.empty()) {
    spdlog::warn("cannot read the audit records at offset={} of {}", skipped_ranges.front().begin,
                 path_.string());
  }
  std::ranges::copy(skipped_ranges, std::back_inserter(unreadable_ranges_));
  return has_old_format;
}

Status AuditFile::convert_file() {
  const std::filesystem::path new_path = path_.string() + ".new";
  TRAFMAT_ASSIGN(const FileDescriptor source, open_file(path_, O_RDONLY));
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC));
  const Result<std::vector<OffsetRange>> skipped_ranges = visit_lines(
      path_, source.get(), {0, indexed_bytes_},
      [&](const std::string& line, std::uint64_t /*offset*/) {
        return write_all(file.get(), as_byte_span(upgrade_line(line).value_or(line) + "\n"));
      });
  Status status = skipped_ranges ? Status() : skipped_ranges.error();
  // The error may pass, and the lines may have no other copy.
  if (status && !skipped_ranges->empty()) {
    status = make_error(ErrorCode::kIoError, "cannot read {} at offset={}", path_.string(),
                        skipped_ranges->front().begin);
  }
  if (status && (::fsync(file.get()) != 0 || ::rename(new_path.c_str(), path_.c_str()) != 0)) {
    status = make_system_error(errno, "replace " + path_.string());
  }
  if (!status) {
    ::unlink(new_path.c_str());
    return status;
  }
  return sync_directory(path_.parent_path());
}

std::optional<std::string> AuditFile::upgrade_line(const std::string& line) const {
  std::optional<boost::json::object> fields = parse_unchecked_audit_record(line);
  if (!fields) {
    return std::nullopt;
  }
  upgrader_(*fields);
  return encode_audit_record(*fields);
}

Result<std::optional<std::string>> AuditFile::read_record(int descriptor, AuditKey key) {
  const auto entry = index_.find(key);
  if (entry == index_.end()) {
    return std::nullopt;
  }
  std::string line;
  const OffsetRange range{entry->second.offset, entry->second.offset + entry->second.byte_count};
  TRAFMAT_ASSIGN(
      const auto skipped_ranges,
      visit_lines(path_, descriptor, range, [&](const std::string& text, std::uint64_t /*offset*/) {
        line = text;
        return Status();
      }));
  std::ranges::copy(skipped_ranges, std::back_inserter(unreadable_ranges_));
  line = upgrade_line(line).value_or(line);
  if (const auto info = verify_audit_record(line); info && info->key == key) {
    return line;
  }
  spdlog::warn("the audit record at offset={} of {} is damaged", entry->second.offset,
               path_.string());
  digests_[entry->second.origin] ^= key.checksum;
  damaged_offsets_.insert(entry->second.offset);
  index_.erase(entry);
  return std::nullopt;
}

}  // namespace trafmat
