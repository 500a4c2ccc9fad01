#include "explore/audit_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "common/file.h"

namespace trafmat {
namespace {

bool has_unterminated_line(int descriptor) {
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  char last_character = 0;
  return size != 0 &&
         (::pread(descriptor, &last_character, 1, size - 1) != 1 || last_character != '\n');
}

// Calls `visit` with each line from `offset`, and the offset of that line.
Status visit_lines(const std::filesystem::path& path, std::uint64_t offset,
                   const std::function<Status(const std::string&, std::uint64_t)>& visit) {
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(offset));
  for (std::string line; std::getline(file, line); offset += line.size() + 1) {
    TRAFMAT_TRY(visit(line, offset));
  }
  return file.eof() ? Status() : make_system_error(errno, "read " + path.string());
}

}  // namespace

Status AuditFile::append_record(const std::string& record) {
  TRAFMAT_ASSIGN(const FileDescriptor file,
                 open_file(path_, O_RDWR | O_CREAT | O_APPEND | O_DSYNC));
  const std::string line = (has_unterminated_line(file.get()) ? "\n" : "") + record + "\n";
  TRAFMAT_TRY(write_all(file.get(), as_byte_span(line)));
  return sync_directory(path_.parent_path());
}

Status AuditFile::restore_records(std::span<const std::string> records) {
  TRAFMAT_TRY(update_index());
  std::string lines;
  for (const std::string& record : records) {
    if (const auto info = verify_audit_record(record); info && !index_.contains(info->key)) {
      lines += (lines.empty() ? "" : "\n") + record;
    }
  }
  return lines.empty() ? Status() : append_record(lines);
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
  std::ifstream file(path_);
  if (!file) {
    return make_system_error(errno, "open " + path_.string());
  }
  std::vector<std::string> records;
  for (std::size_t byte_count = 0; !keys.empty() && byte_count < max_bytes; keys.pop_back()) {
    if (std::optional<std::string> record = read_record(file, keys.back())) {
      byte_count += records.emplace_back(std::move(*record)).size();
    }
  }
  return records;
}

Result<AuditPage> AuditFile::read_page(AuditKey before, std::size_t limit) {
  TRAFMAT_TRY(update_index());
  std::ifstream file(path_);
  if (!file && !index_.empty()) {
    return make_system_error(errno, "open " + path_.string());
  }
  AuditPage page(limit);
  while (!page.is_full() && index_.lower_bound(before) != index_.begin()) {
    before = std::prev(index_.lower_bound(before))->first;
    if (std::optional<std::string> record = read_record(file, before)) {
      page.add_record(before, std::move(*record));
    }
  }
  return page;
}

void AuditFile::clear_index() {
  index_.clear();
  digests_.clear();
  indexed_bytes_ = 0;
}

Status AuditFile::update_index() {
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
    clear_index();
  }
  bool has_old_format = false;
  const auto index_line = [&](const std::string& line, std::uint64_t offset) {
    std::optional<AuditRecordInfo> info = verify_audit_record(line);
    if (const auto upgraded = info ? std::nullopt : upgrade_line(line)) {
      has_old_format = true;
      info = verify_audit_record(*upgraded);
    }
    if (info && index_.try_emplace(info->key, Entry{info->origin, offset}).second) {
      digests_[info->origin] ^= info->key.checksum;
    }
    return Status();
  };
  if (file_bytes > indexed_bytes_) {
    TRAFMAT_TRY(visit_lines(path_, indexed_bytes_, index_line));
    indexed_bytes_ = file_bytes;
  }
  return has_old_format;
}

Status AuditFile::convert_file() {
  const std::filesystem::path new_path = path_.string() + ".new";
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC));
  Status status = visit_lines(path_, 0, [&](const std::string& line, std::uint64_t /*offset*/) {
    return write_all(file.get(), as_byte_span(upgrade_line(line).value_or(line) + "\n"));
  });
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

std::optional<std::string> AuditFile::read_record(std::istream& file, AuditKey key) {
  const auto entry = index_.find(key);
  if (entry == index_.end()) {
    return std::nullopt;
  }
  std::string line;
  file.clear();
  std::getline(file.seekg(static_cast<std::streamoff>(entry->second.offset)), line);
  line = upgrade_line(line).value_or(line);
  if (const auto info = verify_audit_record(line); info && info->key == key) {
    return line;
  }
  spdlog::warn("the audit record at offset={} of {} is damaged", entry->second.offset,
               path_.string());
  digests_[entry->second.origin] ^= key.checksum;
  index_.erase(entry);
  return std::nullopt;
}

}  // namespace trafmat
