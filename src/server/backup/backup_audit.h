#pragma once

#include <openssl/evp.h>

#include <fstream>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/file.h"
#include "server/backup/backup_directory.h"

// The audit records of a backup, in files that are named by their SHA-256. Memory use is constant.
namespace trafmat {

class Sha256Hasher {
 public:
  Sha256Hasher();

  void add_bytes(std::string_view bytes);
  // Returns the digest in hexadecimal, and begins another one.
  [[nodiscard]] std::string finish_digest();

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_;
};

// Returns the SHA-256 of each audit file of `manifest`.
[[nodiscard]] std::vector<std::string> list_audit_files(const wire::BackupManifest& manifest);

// Passes consecutive parts of the file to `visit`, if that is set. Fails, naming the file, unless
// it has `sha256`. Blocking.
Status read_audit_file(const BackupDirectory& directory, const std::string& sha256,
                       const std::function<Status(std::string_view)>& visit = {});

// Saves a stream of audit records, newest first, together with the intact ones of an earlier
// backup, which the cluster may have lost. The records themselves determine where a file ends, so a
// later stream with further records shares most files. Blocking.
class AuditWriter {
 public:
  // Writes one file if the format of `manifest` names only one.
  AuditWriter(const BackupDirectory& directory, wire::BackupManifest& manifest,
              const wire::BackupManifest& earlier);

  // `part` may end inside a record.
  Status append_part(std::string_view part);
  // Makes all files durable, and names them in the manifest.
  Status finish_stream();

  // Excludes the files that the directory already had.
  [[nodiscard]] std::uint64_t get_saved_bytes() const { return saved_bytes_; }
  // Counts the lost keys of the stream whose records the earlier backup lacks too.
  [[nodiscard]] std::uint64_t get_lost_record_count() const { return lost_record_count_; }

 private:
  // Sets earlier_line_ to the next line of the earlier backup, or clears it at the end.
  void read_earlier_line();
  // Writes the earlier records that precede `line`, or all if that is empty.
  Status merge_earlier_records(const std::string& line);
  Status write_line(const std::string& line);
  Status write_bytes(std::string_view bytes);
  Status finish_file();

  const BackupDirectory& directory_;
  wire::BackupManifest& manifest_;
  std::filesystem::path partial_path_;
  std::vector<std::string> earlier_files_;  // Not opened yet, in reverse order.
  std::ifstream earlier_input_;
  std::string earlier_line_;
  FileDescriptor output_;
  Sha256Hasher hasher_;
  std::string line_;  // Not written yet.
  std::uint64_t file_bytes_ = 0;
  std::uint64_t saved_bytes_ = 0;
  std::uint64_t lost_record_count_ = 0;
  std::vector<std::string> files_;
};

}  // namespace trafmat
