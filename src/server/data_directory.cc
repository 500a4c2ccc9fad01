#include "server/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <cerrno>
#include <sstream>

namespace trafmat {
namespace {

constexpr unsigned kFormatVersion = 1;
constexpr const char* kIdentityFile = "identity";

std::string format_identity(unsigned version, std::uint64_t cluster_id, NodeId node) {
  const std::string fields = fmt::format("{} {} {}", version, cluster_id, node);
  boost::crc_32_type crc;
  crc.process_bytes(fields.data(), fields.size());
  return fmt::format("{} {}\n", fields, crc.checksum());
}

}  // namespace

Result<DataDirectory> DataDirectory::open(const std::filesystem::path& path, NodeId node) {
  DataDirectory directory;
  directory.path_ = path;
  directory.node_ = node;
  TRAFMAT_TRY(make_directories(path));
  TRAFMAT_ASSIGN(directory.lock_, open_file(path, O_RDONLY | O_DIRECTORY));
  if (flock(directory.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "another process uses data_directory={}",
                      path.string());
  }

  const Result<std::string> text = read_file(path / kIdentityFile);
  unsigned version = 0;
  std::uint64_t cluster_id = 0;
  NodeId stored_node = 0;
  std::istringstream(text ? *text : "") >> version >> cluster_id >> stored_node;
  // A damaged file is written again. Every segment file names its cluster as well.
  if (!text || *text != format_identity(version, cluster_id, stored_node)) {
    return directory;
  }
  if (version != kFormatVersion || stored_node != node) {
    return make_error(ErrorCode::kConflict,
                      "data_directory={} has format_version={} and node_id={}, expected {} and {}",
                      path.string(), version, stored_node, kFormatVersion, node);
  }
  directory.cluster_id_ = cluster_id;
  return directory;
}

Status DataDirectory::probe_disk() const {
  const std::filesystem::path path = path_ / "probe";
  const Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT);
  Status status =
      file ? write_all(file->get(), as_byte_span(std::string_view("probe"))) : file.error();
  if (status && ::fdatasync(file->get()) != 0) {
    status = make_system_error(errno, "fdatasync");
  }
  ::unlink(path.c_str());
  if (!status && status.error().code == ErrorCode::kIoError) {
    return make_error(ErrorCode::kIoError,
                      "data_directory={} is not writable; repair its disk, or follow \"Replace a "
                      "disk\" in the runbook: {}",
                      path_.string(), status.error().message);
  }
  return {};
}

Status DataDirectory::set_cluster_id(std::uint64_t cluster_id) {
  if (std::exchange(cluster_id_, cluster_id) == cluster_id) {
    return {};
  }
  return write_file_atomically(path_ / kIdentityFile,
                               format_identity(kFormatVersion, cluster_id, node_));
}

}  // namespace trafmat
