#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <string>

#include "simulation/collector_world.h"

namespace trafmat::simulation {

// A capture program that writes all traffic to rotated files, and the programs that compress,
// upload and delete them. The seed chooses their options.
class CapturePrograms {
 public:
  // Unless `may_destroy_packets`, a file is deleted or reused only once the feed has its packets.
  // With `has_fast_ring`, the options are those of a ring that rotates every 400 ms.
  CapturePrograms(CollectorWorld& world, bool may_destroy_packets, bool has_fast_ring);

  // No file is deleted or reused from now on, unless the feed has its packets.
  void end_faults() { may_destroy_packets_ = false; }
  // Whether all packets are in closed files of the followed directory, or were deleted.
  [[nodiscard]] bool has_finished() const {
    return has_capture_ended_ && uploads_.empty() && job_count_ == 0;
  }

 private:
  enum class Upload : std::uint8_t {
    kNone,       // The capture program writes to the followed directory.
    kRename,     // rsync: a hidden file replaces the previous version.
    kAppend,     // rsync --append
    kOverwrite,  // scp: the previous version is truncated.
  };

  // One capture of the remote directory.
  struct RemoteFile {
    std::string path;  // In the followed directory.
    OffsetRange packets;
    bool is_closed = false;
    PacketIndex uploaded_end = 0;
  };

  void write_traffic();
  void write_packets(PacketIndex end);
  [[nodiscard]] bool may_unlink_current_file() const;
  void rotate_file();
  void close_current_file();
  [[nodiscard]] std::string choose_next_path();
  void compress_file(const std::string& path);
  void upload_files();
  // Writes `packets` from `end` on in several steps, closes the file, and calls `on_end`.
  void copy_packets(const InodePtr& file, OffsetRange packets, PacketIndex end,
                    std::function<void()> on_end);
  void delete_old_files();
  [[nodiscard]] bool may_destroy_file(const std::string& path) const;

  CollectorWorld& world_;
  Simulator& simulator_;
  SimulatedFiles& files_;
  bool may_destroy_packets_;

  Upload upload_;
  bool has_ordered_uploads_;
  bool compresses_;
  std::uint64_t ring_size_;  // 0 if each file has a new name.
  bool renames_;  // Whether each file is written as kCurrentPath, and gets its name when it is
                  // closed.
  std::uint64_t max_packet_count_;  // Of a file.
  Duration rotation_interval_;
  Duration max_write_interval_;
  Duration max_copy_interval_;
  std::uint64_t retained_file_count_;

  std::uint64_t file_count_ = 0;
  std::string path_;
  InodePtr file_;  // Null with uploads.
  OffsetRange packets_;
  TimePoint rotation_time_;
  bool is_file_unlinked_ = false;
  bool has_capture_ended_ = false;
  std::list<RemoteFile> uploads_;
  std::deque<std::string> finished_paths_;  // Oldest first.
  std::uint64_t job_count_ = 0;             // Running compressors.
};

}  // namespace trafmat::simulation
