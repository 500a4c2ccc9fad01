#include "simulation/collector_programs.h"

#include <algorithm>
#include <utility>

namespace trafmat::simulation {
namespace {

constexpr const char* kCurrentPath = "/captures/current.pcap";

}  // namespace

CapturePrograms::CapturePrograms(CollectorWorld& world, bool may_destroy_packets,
                                 bool has_fast_ring)
    : world_(world),
      simulator_(world.simulator),
      files_(world.files),
      may_destroy_packets_(may_destroy_packets),
      upload_(
          simulator_.draw_boolean(0.65)
              ? Upload::kNone
              : simulator_.draw_element({Upload::kRename, Upload::kAppend, Upload::kOverwrite})),
      // The loss of a file that is uploaded after its successor cannot be located.
      has_ordered_uploads_(may_destroy_packets || simulator_.draw_boolean(0.5)),
      compresses_(simulator_.draw_boolean(0.35)),
      ring_size_(upload_ == Upload::kNone ? simulator_.draw_element({0, 0, 0, 2, 3, 6}) : 0),
      // A draw for compressed .hdr files would change the schedules of the pinned seeds.
      renames_(upload_ == Upload::kNone && (compresses_ && world.traffic.get_config().is_hdr
                                                ? world.traffic.get_packet_count() % 5 == 2
                                                : simulator_.draw_boolean(0.2))),
      max_packet_count_(simulator_.draw_boolean(0.5) ? UINT64_MAX
                                                     : 8 + (world.traffic.get_packet_count() /
                                                            simulator_.draw_integer(3, 30))),
      rotation_interval_(max_packet_count_ != UINT64_MAX
                             ? 1h
                             : simulator_.draw_element<Duration>({400ms, 1500ms, 4s})),
      max_write_interval_(simulator_.draw_element<Duration>({60ms, 500ms})),
      max_copy_interval_(simulator_.draw_element<Duration>({2ms, 100ms, 1500ms})),
      retained_file_count_(simulator_.draw_element({0, 1, 3, 8})) {
  if (has_fast_ring) {
    upload_ = Upload::kNone;
    compresses_ = renames_ = false;
    ring_size_ = 8;
    max_packet_count_ = UINT64_MAX;
    rotation_interval_ = 400ms;
    max_write_interval_ = 60ms;
  }
  simulator_.trace_event("programs: upload={} compresses={} ring_size={}",
                         static_cast<int>(upload_), compresses_, ring_size_);
  // A listing can miss a version of these files, and then states the pause before the next one.
  if (upload_ != Upload::kNone || ring_size_ != 0) {
    world.checker.allow_long_pauses();
  }
  if (upload_ != Upload::kNone && !has_ordered_uploads_) {
    world.checker.allow_late_packets();
    retained_file_count_ = UINT64_MAX;  // A late file is compared with its successor.
  }
  if (renames_ && compresses_) {
    world.checker.allow_ambiguous_duplicates();
  }
  rotate_file();
  write_traffic();
  if (upload_ != Upload::kNone) {
    upload_files();
  }
  if (ring_size_ == 0) {
    delete_old_files();
  }
}

void CapturePrograms::write_traffic() {
  const PacketIndex end = world_.traffic.count_arrived_packets();
  // As tcpdump does, it rotates only when it has a packet to write.
  while (packets_.end < end) {
    // The last packet has a file of its own, so that the follower ends all others.
    const bool is_last = packets_.end + 1 == world_.traffic.get_packet_count();
    if (packets_.size() >= max_packet_count_ ||
        (!packets_.empty() && (is_last || simulator_.get_time() >= rotation_time_))) {
      close_current_file();
      rotate_file();
    }
    write_packets(packets_.begin + std::min(end - packets_.begin, max_packet_count_));
  }
  if (end == world_.traffic.get_packet_count()) {
    close_current_file();
    has_capture_ended_ = true;
    return;
  }
  const Duration interval(simulator_.draw_integer(1, max_write_interval_.count()));
  simulator_.schedule_event(interval, [this] { write_traffic(); });
}

void CapturePrograms::write_packets(PacketIndex end) {
  packets_.end = end;
  if (file_) {
    files_.write_packets(file_, packets_);
    if (is_file_unlinked_) {
      world_.checker.record_content(path_, packets_);
    } else if (may_unlink_current_file()) {
      world_.checker.record_harmful_fault("file removed under its writer");
      files_.delete_file(path_);
      is_file_unlinked_ = true;
    }
  } else {
    uploads_.back().packets = packets_;
  }
}

// A draw would change the schedules of all pinned seeds.
bool CapturePrograms::may_unlink_current_file() const {
  return may_destroy_packets_ && !renames_ && ring_size_ == 0 &&
         world_.traffic.get_packet_count() % 4 == 1 && file_count_ % 3 == 2 && packets_.size() >= 8;
}

void CapturePrograms::rotate_file() {
  path_ = choose_next_path();
  packets_.begin = packets_.end;
  rotation_time_ = simulator_.get_time() + rotation_interval_;
  if (upload_ == Upload::kNone) {
    file_ = files_.open_for_writing(renames_ ? kCurrentPath : path_, packets_.begin);
  } else {
    uploads_.push_back({path_, packets_, false, packets_.begin});
  }
}

void CapturePrograms::close_current_file() {
  if (!file_) {
    uploads_.back().is_closed = true;
    return;
  }
  files_.close_file(file_);
  if (std::exchange(is_file_unlinked_, false)) {
    return;
  }
  if (renames_) {
    simulator_.count_situation("rotation by rename");
    files_.rename_file(kCurrentPath, path_);
  }
  if (compresses_) {
    compress_file(path_);
  } else {
    finished_paths_.push_back(path_);
  }
}

std::string CapturePrograms::choose_next_path() {
  const auto format_path = [](std::uint64_t number) {
    return fmt::format("{}/{:03}.pcap", SimulatedFiles::kDirectory, number);
  };
  ++file_count_;
  // The ring is as large as its compressors, and without faults its collector, need.
  if (std::string path = format_path(ring_size_ != 0 ? file_count_ % ring_size_ : file_count_);
      ring_size_ != 0 && path != path_ && may_destroy_file(path) &&
      may_destroy_file(path + ".gz") && !(compresses_ && files_.find_file(path))) {
    simulator_.count_situation("ring");
    return path;
  }
  return format_path(file_count_ + ring_size_);
}

void CapturePrograms::compress_file(const std::string& path) {
  ++job_count_;
  simulator_.count_situation("compression");
  simulator_.schedule_event(simulator_.draw_duration(max_copy_interval_), [this, path] {
    const OffsetRange packets = files_.find_file(path)->packets;
    files_.delete_file(path + ".gz");
    copy_packets(files_.open_for_writing(path + ".gz", packets.begin, /*is_compressed=*/true),
                 packets, packets.begin, [this, path] {
                   files_.delete_file(path);
                   finished_paths_.push_back(path + ".gz");
                   --job_count_;
                 });
  });
}

void CapturePrograms::upload_files() {
  const auto continue_after = [this](Duration delay) {
    simulator_.schedule_event(delay, [this] { upload_files(); });
  };
  if (uploads_.empty()) {
    return;
  }
  const auto position = std::next(
      uploads_.begin(),
      has_ordered_uploads_ ? 0 : static_cast<int>(simulator_.draw_integer(0, uploads_.size() - 1)));
  RemoteFile& remote = *position;
  if (remote.is_closed && remote.uploaded_end == remote.packets.end) {
    finished_paths_.push_back(remote.path);
    uploads_.erase(position);
    continue_after({});
    return;
  }
  // A compressed file is uploaded once it is complete.
  if (remote.uploaded_end == remote.packets.end || (compresses_ && !remote.is_closed)) {
    continue_after(simulator_.draw_duration(uploads_.size() > 1 ? 1ms : 2s) + 50ms);
    return;
  }
  simulator_.count_situation(upload_ == Upload::kRename ? "upload by rename" : "upload in place");
  remote.path += compresses_ ? ".gz" : "";
  const std::string path = upload_ == Upload::kRename
                               ? fmt::format("{}/.upload", SimulatedFiles::kDirectory)
                               : remote.path;
  InodePtr file = upload_ == Upload::kAppend ? files_.find_file(path) : nullptr;
  const PacketIndex begin = file ? remote.uploaded_end : remote.packets.begin;
  file = file ? file : files_.open_for_writing(path, begin, compresses_);
  remote.uploaded_end = remote.packets.end;
  copy_packets(file, remote.packets, begin, [this, &remote, path, continue_after] {
    if (path != remote.path) {
      files_.rename_file(path, remote.path);
    }
    continue_after(remote.is_closed ? Duration{} : simulator_.draw_duration(2s) + 50ms);
  });
}

void CapturePrograms::copy_packets(const InodePtr& file, OffsetRange packets, PacketIndex end,
                                   std::function<void()> on_end) {
  const bool is_last = simulator_.draw_boolean(0.5);
  end = is_last ? packets.end : simulator_.draw_integer(end, packets.end);
  simulator_.schedule_event(simulator_.draw_duration(max_copy_interval_),
                            [this, file, packets, end, is_last, on_end = std::move(on_end)] {
                              files_.write_packets(file, {packets.begin, end}, is_last);
                              if (!is_last) {
                                copy_packets(file, packets, end, on_end);
                                return;
                              }
                              files_.close_file(file);
                              on_end();
                            });
}

void CapturePrograms::delete_old_files() {
  while (finished_paths_.size() > retained_file_count_ &&
         may_destroy_file(finished_paths_.front())) {
    simulator_.count_situation("cleanup");
    files_.delete_file(finished_paths_.front());
    finished_paths_.pop_front();
  }
  // An operator deletes any closed file.
  if (may_destroy_packets_ && !finished_paths_.empty() && simulator_.draw_boolean(0.05)) {
    files_.delete_file(finished_paths_[simulator_.draw_integer(0, finished_paths_.size() - 1)]);
  }
  simulator_.schedule_event(simulator_.draw_duration(3s) + 10ms, [this] { delete_old_files(); });
}

bool CapturePrograms::may_destroy_file(const std::string& path) const {
  const InodePtr file = files_.find_file(path);
  return may_destroy_packets_ || !file || world_.checker.is_collected(file->packets);
}

}  // namespace trafmat::simulation
