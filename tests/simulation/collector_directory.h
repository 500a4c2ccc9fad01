#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/record_source.h"
#include "collector/follow/directory_events.h"
#include "simulation/collector_checker.h"

namespace trafmat::simulation {

struct Inode {
  FileStatus status;
  OffsetRange packets;
  bool is_compressed = false;
  bool has_trailer = false;   // Whether a compressed file is complete.
  bool is_converted = false;  // See Traffic::make_records().
};
using InodePtr = std::shared_ptr<Inode>;

// The kernel's queue of one inotify watch.
struct EventQueue {
  std::size_t max_event_count = SIZE_MAX;
  std::vector<DirectoryEvent> events;
};

// Capture files by path. Only those in kDirectory have events, and are listed.
class SimulatedFiles {
 public:
  static constexpr std::string_view kDirectory = "/captures";

  SimulatedFiles(Simulator& simulator, const Traffic& traffic, PacketChecker& checker)
      : simulator_(simulator), traffic_(traffic), checker_(checker) {}

  // Creates or truncates the file.
  InodePtr open_for_writing(const std::string& path, PacketIndex first_packet,
                            bool is_compressed = false);
  void write_packets(const InodePtr& file, OffsetRange packets, bool has_trailer = false);
  void close_file(const InodePtr& file);
  void rename_file(const std::string& old_path, const std::string& new_path);
  void delete_file(const std::string& path);

  // Returns null if there is none.
  [[nodiscard]] InodePtr find_file(const std::string& path) const;
  [[nodiscard]] const std::map<std::string, InodePtr>& get_files() const { return files_; }
  // The visible files of kDirectory.
  [[nodiscard]] std::vector<std::string> list_paths() const;
  [[nodiscard]] FileHead read_head(const Inode& file) const;
  // Behaves as Input::open_records() of a file that had `opened_packets` when it was opened.
  [[nodiscard]] std::unique_ptr<RecordSource> open_records(
      InodePtr file, OffsetRange opened_packets, std::function<bool()> may_grow = nullptr,
      std::function<bool()> is_stopped = nullptr) const;

  void add_watch(const std::shared_ptr<EventQueue>& queue) { watches_.push_back(queue); }
  // By the clock of FileStatus, which advances in timer ticks.
  [[nodiscard]] std::int64_t get_file_time() const;

 private:
  void emit_event(DirectoryEvent::Kind kind, const std::string& path, std::uint32_t cookie = 0);
  void emit_write_event(DirectoryEvent::Kind kind, const InodePtr& file);
  void unlink_file(const std::string& path);
  // Reports a harmful fault unless the feed or another file has the packets that a file has lost.
  void check_destruction(OffsetRange packets);

  Simulator& simulator_;
  const Traffic& traffic_;
  PacketChecker& checker_;
  std::map<std::string, InodePtr> files_;
  std::vector<std::weak_ptr<EventQueue>> watches_;
  std::uint64_t inode_count_ = 0;
  std::uint32_t rename_count_ = 0;
};

// DirectoryLister on SimulatedFiles. Files can change between the two halves of a listing.
class SimulatedLister {
 public:
  // Without `max_event_count`, there is no inotify.
  SimulatedLister(Simulator& simulator, SimulatedFiles& files,
                  std::optional<std::size_t> max_event_count);

  void read_events();
  void begin_listing();
  [[nodiscard]] bool is_listing() const { return listing_.has_value(); }
  [[nodiscard]] DirectoryListing end_listing();

 private:
  void list_paths(std::size_t remaining_count);

  Simulator& simulator_;
  SimulatedFiles& files_;
  std::shared_ptr<EventQueue> queue_ = std::make_shared<EventQueue>();
  DirectoryEvents events_;
  std::optional<DirectoryListing> listing_;
  std::vector<std::string> unread_paths_;  // In reverse order.
};

}  // namespace trafmat::simulation
