#include "explore/audit_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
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

// Calls `visit` with each line from `offset` until it returns false. A missing file has no lines.
Status visit_lines(const std::filesystem::path& path, std::uint64_t offset,
                   const std::function<bool(const std::string&)>& visit) {
  std::ifstream file(path);
  if (!file && errno == ENOENT) {
    return {};
  }
  file.seekg(static_cast<std::streamoff>(offset));
  for (std::string line; std::getline(file, line);) {
    if (!visit(line)) {
      return {};
    }
  }
  return file.eof() ? Status() : make_system_error(errno, "read " + path.string());
}

}  // namespace

void AuditPage::add_record(std::string record) {
  boost::json::error_code error;
  const boost::json::value document = boost::json::parse(record, error);
  const boost::json::value* field = document.find_pointer("/time", error);
  if (field == nullptr || !field->is_string()) {
    return;
  }
  if (const auto time = parse_time(field->get_string(), 0); time && *time < before_time_) {
    records_.emplace(*time, std::move(record));
  }
  if (records_.size() > limit_) {
    records_.erase(std::prev(records_.end()));
  }
}

std::vector<std::string> AuditPage::get_records() const {
  std::vector<std::string> records;
  records.reserve(records_.size());
  for (const auto& [time, record] : records_) {
    records.push_back(record);
  }
  return records;
}

Status append_audit_record(const std::filesystem::path& path, const std::string& record) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDWR | O_CREAT | O_APPEND | O_DSYNC));
  const std::string line = (has_unterminated_line(file.get()) ? "\n" : "") + record + "\n";
  TRAFMAT_TRY(write_all(file.get(), as_byte_span(line)));
  return sync_directory(path.parent_path());
}

Status restore_audit_records(const std::filesystem::path& path, std::set<std::string> records) {
  TRAFMAT_TRY(visit_lines(path, 0, [&](const std::string& line) {
    records.erase(line);
    return !records.empty();
  }));
  return records.empty() ? Status()
                         : append_audit_record(path, fmt::to_string(fmt::join(records, "\n")));
}

Result<AuditChunk> read_audit_chunk(const std::filesystem::path& path, std::uint64_t offset,
                                    std::size_t max_bytes) {
  AuditChunk chunk{.end_offset = offset};
  TRAFMAT_TRY(visit_lines(path, offset, [&](const std::string& line) {
    boost::json::error_code error;
    const boost::json::value document = boost::json::parse(line, error);
    if (const auto* node = document.find_pointer("/node", error);
        node != nullptr && node->is_int64()) {
      chunk.records[static_cast<NodeId>(node->get_int64())].push_back(line);
    }
    chunk.end_offset += line.size() + 1;
    return chunk.end_offset - offset < max_bytes;
  }));
  return chunk;
}

Status read_audit_records(const std::filesystem::path& path, AuditPage& page) {
  return visit_lines(path, 0, [&](const std::string& line) {
    page.add_record(line);
    return true;
  });
}

}  // namespace trafmat
