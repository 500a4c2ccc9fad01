#include "server/backup/backup_audit.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "query/explore/audit_file.h"
#include "query/explore/audit_record.h"

namespace trafmat {
namespace {

// A file has the first size, and on average the second one more.
constexpr std::uint64_t kMinFileBytes = std::uint64_t{1} << 20;
constexpr std::uint64_t kMeanFurtherBytes = std::uint64_t{8} << 20;

}  // namespace

Sha256Hasher::Sha256Hasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  TRAFMAT_CHECK(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
}

void Sha256Hasher::add_bytes(std::string_view bytes) {
  TRAFMAT_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

std::string Sha256Hasher::finish_digest() {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  TRAFMAT_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  *this = Sha256Hasher();
  return format_hex(digest);
}

std::vector<std::string> list_audit_files(const wire::BackupManifest& manifest) {
  if (!manifest.audit_sha256().empty()) {
    return {manifest.audit_sha256()};
  }
  return {manifest.audit_files().begin(), manifest.audit_files().end()};
}

Status read_audit_file(const BackupDirectory& directory, const std::string& sha256,
                       const std::function<Status(std::string_view)>& visit) {
  const std::filesystem::path path = directory.get_audit_path(sha256);
  Sha256Hasher hasher;
  TRAFMAT_TRY(read_file_parts(path, [&](std::string_view part) {
    hasher.add_bytes(part);
    return visit ? visit(part) : Status();
  }));
  if (hasher.finish_digest() != sha256) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged", path.string());
  }
  return {};
}

AuditWriter::AuditWriter(const BackupDirectory& directory, wire::BackupManifest& manifest,
                         const wire::BackupManifest& earlier)
    : directory_(directory),
      manifest_(manifest),
      partial_path_(directory.get_audit_path("trafmat").replace_extension("partial")),
      earlier_files_(list_audit_files(earlier)) {
  std::ranges::reverse(earlier_files_);
  read_earlier_line();
}

Status AuditWriter::append_part(std::string_view part) {
  for (std::size_t end = 0; (end = part.find('\n')) != std::string_view::npos;
       part.remove_prefix(end + 1)) {
    line_ += part.substr(0, end);
    TRAFMAT_TRY(merge_earlier_records(line_));
    const std::string line = std::exchange(line_, {});
    // The earlier backup can still have a record that the cluster has lost.
    const std::optional<AuditKey> lost_key = parse_lost_key_line(line);
    const auto earlier = lost_key ? verify_audit_record(earlier_line_) : std::nullopt;
    if (!earlier || earlier->key != lost_key) {
      lost_record_count_ += lost_key ? 1 : 0;
      TRAFMAT_TRY(write_line(line));
    }
  }
  line_ += part;
  return {};
}

void AuditWriter::read_earlier_line() {
  earlier_line_.clear();
  while (earlier_line_.empty()) {
    if (earlier_input_.is_open() && std::getline(earlier_input_, earlier_line_)) {
      continue;
    }
    if (earlier_files_.empty()) {
      return;
    }
    // Only the cluster can supply the records of a file that is missing or unreadable.
    earlier_input_ = std::ifstream(directory_.get_audit_path(earlier_files_.back()));
    earlier_files_.pop_back();
  }
}

Status AuditWriter::merge_earlier_records(const std::string& line) {
  for (; !earlier_line_.empty(); read_earlier_line()) {
    if (earlier_line_ == line) {
      read_earlier_line();
      break;
    }
    if (const auto earlier = verify_audit_record(earlier_line_)) {
      if (const auto next = verify_audit_record(line); next && next->key > earlier->key) {
        break;
      }
      if (const auto lost_key = parse_lost_key_line(line); lost_key && *lost_key >= earlier->key) {
        break;
      }
      TRAFMAT_TRY(write_line(earlier_line_));
    }
  }
  return {};
}

Status AuditWriter::write_line(const std::string& line) {
  TRAFMAT_TRY(write_bytes(line + "\n"));
  if (manifest_.feature_version() >= kBackupIdentityVersion && file_bytes_ >= kMinFileBytes &&
      XXH3_64bits(line.data(), line.size()) % kMeanFurtherBytes < line.size()) {
    return finish_file();
  }
  return {};
}

Status AuditWriter::finish_stream() {
  if (!line_.empty()) {
    return make_error(ErrorCode::kUnavailable, "the audit records end inside a record");
  }
  TRAFMAT_TRY(merge_earlier_records(""));
  if (file_bytes_ > 0 || files_.empty()) {
    TRAFMAT_TRY(write_bytes(""));
    TRAFMAT_TRY(finish_file());
  }
  if (manifest_.feature_version() >= kBackupIdentityVersion) {
    manifest_.mutable_audit_files()->Assign(files_.begin(), files_.end());
  } else {
    manifest_.set_audit_sha256(files_.front());
  }
  return sync_directory(partial_path_.parent_path());
}

Status AuditWriter::write_bytes(std::string_view bytes) {
  if (output_.get() < 0) {
    TRAFMAT_TRY(make_directories(partial_path_.parent_path()));
    TRAFMAT_ASSIGN(output_, open_file(partial_path_, O_WRONLY | O_CREAT | O_TRUNC));
  }
  hasher_.add_bytes(bytes);
  file_bytes_ += bytes.size();
  return write_all(output_.get(), as_byte_span(bytes));
}

Status AuditWriter::finish_file() {
  const FileDescriptor output = std::move(output_);
  const std::uint64_t byte_count = std::exchange(file_bytes_, 0);
  const std::string& sha256 = files_.emplace_back(hasher_.finish_digest());
  if (read_audit_file(directory_, sha256)) {
    ::unlink(partial_path_.c_str());
    return {};
  }
  saved_bytes_ += byte_count;
  return save_partial_file(output, partial_path_, directory_.get_audit_path(sha256));
}

}  // namespace trafmat
