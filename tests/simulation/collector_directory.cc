#include "simulation/collector_directory.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace trafmat::simulation {
namespace {

using Kind = DirectoryEvent::Kind;

constexpr std::int64_t kTimerTickNanoseconds = 4'000'000;
// The records within the bytes that a reader compares after each read.
constexpr std::uint64_t kHeadRecordCount = 40;

std::uint64_t compute_content_size(std::uint64_t record_count) { return 24 + (100 * record_count); }

bool is_in_directory(std::string_view path) { return path.starts_with(SimulatedFiles::kDirectory); }

bool is_listed(std::string_view path) {
  return is_in_directory(path) && path[SimulatedFiles::kDirectory.size() + 1] != '.';
}

class FileSource final : public RecordSource {
 public:
  FileSource(Simulator& simulator, const Traffic& traffic, InodePtr file,
             OffsetRange opened_packets, std::function<bool()> may_grow,
             std::function<bool()> is_stopped)
      : traffic_(traffic),
        file_(std::move(file)),
        opened_packets_(opened_packets),
        may_grow_(std::move(may_grow)),
        is_stopped_(std::move(is_stopped)),
        max_batch_size_(std::max<std::uint64_t>(simulator.draw_element({8, 64, 4096}),
                                                opened_packets.size() / 16)) {}

  Result<RecordBatch> read_records() override {
    if (is_stopped_ && is_stopped_()) {
      return RecordBatch{.is_end = true};
    }
    const OffsetRange packets = file_->packets;
    const std::uint64_t verified_count =
        std::max(offset_, std::min(opened_packets_.size(), kHeadRecordCount));
    if (verified_count != 0 &&
        (packets.begin != opened_packets_.begin || packets.size() < verified_count)) {
      return make_error(ErrorCode::kNotFound, "the file was truncated or rewritten");
    }
    if (file_->is_compressed && !file_->has_trailer && file_->status.size != 0) {
      return make_error(ErrorCode::kInvalidArgument, "the compressed data is incomplete");
    }
    const std::uint64_t end =
        verified_count == 0 ? 0 : std::min(packets.size(), offset_ + max_batch_size_);
    if (end == offset_) {
      return RecordBatch{.is_end = !may_grow_ || !may_grow_()};
    }
    OffsetRange range{packets.begin + offset_, packets.begin + end};
    range.end = traffic_.find_batch_end(range);
    offset_ += range.size();
    if (traffic_.get_config().is_hdr) {
      headers_ = traffic_.make_headers(range);
      return RecordBatch{.headers = headers_};
    }
    records_ = traffic_.make_records(range, file_->is_converted);
    return RecordBatch{.packets = records_, .loss = {traffic_.get_packet(range.begin).drop_count}};
  }

  InputStatistics get_statistics() override {
    return {.is_compressed = file_->is_compressed,
            .content_byte_count = offset_ == 0 ? 0 : compute_content_size(offset_),
            .progress = offset_ >= file_->packets.size() ? 1 : 0};
  }

 private:
  const Traffic& traffic_;
  InodePtr file_;
  OffsetRange opened_packets_;
  std::function<bool()> may_grow_;
  std::function<bool()> is_stopped_;
  std::uint64_t max_batch_size_;
  std::uint64_t offset_ = 0;
  std::vector<CapturedPacket> records_;
  std::vector<PacketHeader> headers_;
};

}  // namespace

InodePtr SimulatedFiles::open_for_writing(const std::string& path, PacketIndex first_packet,
                                          bool is_compressed) {
  InodePtr& file = files_[path];
  simulator_.trace_event("files: {} {}", file ? "truncate" : "create", path);
  emit_event(file ? Kind::kModify : Kind::kCreate, path);
  if (!file) {
    file = std::make_shared<Inode>(Inode{.status = {.id = {.inode = ++inode_count_}}});
  }
  const OffsetRange packets = file->packets;
  const std::int64_t time = get_file_time();
  *file = {.status = {.id = file->status.id, .modification_time = time, .change_time = time},
           .packets = {first_packet, first_packet},
           .is_compressed = is_compressed};
  if (is_listed(path)) {
    check_destruction(packets);
  }
  return file;
}

void SimulatedFiles::write_packets(const InodePtr& file, OffsetRange packets, bool has_trailer) {
  file->packets = packets;
  file->has_trailer = has_trailer;
  file->status.size = file->is_compressed ? 10 + (30 * packets.size()) + (has_trailer ? 8 : 0)
                                          : compute_content_size(packets.size());
  file->status.modification_time = file->status.change_time = get_file_time();
  emit_write_event(Kind::kModify, file);
}

void SimulatedFiles::close_file(const InodePtr& file) { emit_write_event(Kind::kCloseWrite, file); }

void SimulatedFiles::rename_file(const std::string& old_path, const std::string& new_path) {
  const InodePtr file = find_file(old_path);
  if (!file) {
    return;
  }
  simulator_.trace_event("files: rename {} [{}, {}) to {}", old_path, file->packets.begin,
                         file->packets.end, new_path);
  const InodePtr replaced = find_file(new_path);
  unlink_file(new_path);
  files_.erase(old_path);
  files_[new_path] = file;
  file->status.change_time = get_file_time();
  checker_.record_content(new_path, file->packets);
  emit_event(Kind::kMoveFrom, old_path, ++rename_count_);
  emit_event(Kind::kMoveTo, new_path, rename_count_);
  if (replaced) {
    check_destruction(replaced->packets);
  }
}

void SimulatedFiles::delete_file(const std::string& path) {
  if (const InodePtr file = find_file(path)) {
    simulator_.trace_event("files: delete {} [{}, {})", path, file->packets.begin,
                           file->packets.end);
    unlink_file(path);
    emit_event(Kind::kDelete, path);
    if (is_listed(path)) {
      check_destruction(file->packets);
    }
  }
}

InodePtr SimulatedFiles::find_file(const std::string& path) const {
  const auto file = files_.find(path);
  return file == files_.end() ? nullptr : file->second;
}

std::vector<std::string> SimulatedFiles::list_paths() const {
  std::vector<std::string> paths;
  std::ranges::copy_if(files_ | std::views::keys, std::back_inserter(paths), is_listed);
  return paths;
}

FileHead SimulatedFiles::read_head(const Inode& file) const {
  FileHead head{.is_compressed = file.is_compressed, .is_hdr = traffic_.get_config().is_hdr};
  if (file.status.size == 0) {
    return head;
  }
  const PacketIndex first = file.packets.begin;
  if (!file.packets.empty() && head.is_hdr) {
    const std::vector<PacketHeader> headers =
        traffic_.make_headers({first, std::min(first + 64, file.packets.end)});
    head.kind = FileHead::Kind::kRecords;
    head.first_key = make_header_key(headers.front());
    head.fingerprint.assign(reinterpret_cast<const char*>(headers.data()),
                            std::span(headers).size_bytes());
  } else if (!file.packets.empty()) {
    compute_record_keys(traffic_.make_records({first, first + 1}, file.is_converted),
                        InputFormat::kPcap, std::span(&head.first_key, 1));
    head.kind = FileHead::Kind::kRecords;
    head.fingerprint = fmt::format("{}:{:08x}", head.first_key.time, head.first_key.hash);
  } else if (file.is_compressed && !file.has_trailer) {
    head.kind = FileHead::Kind::kInvalid;
    head.fingerprint = fmt::format("gzip header {}", file.status.id.inode);
  }
  // The last bytes of an incomplete gzip file are arbitrary.
  head.content_size = file.is_compressed && !file.has_trailer
                          ? static_cast<std::uint32_t>(file.status.size * 2654435761)
                          : compute_content_size(file.packets.size());
  return head;
}

std::unique_ptr<RecordSource> SimulatedFiles::open_records(InodePtr file,
                                                           OffsetRange opened_packets,
                                                           std::function<bool()> may_grow,
                                                           std::function<bool()> is_stopped) const {
  return std::make_unique<FileSource>(simulator_, traffic_, std::move(file), opened_packets,
                                      std::move(may_grow), std::move(is_stopped));
}

std::int64_t SimulatedFiles::get_file_time() const {
  const auto time = static_cast<std::int64_t>(to_capture_time(simulator_.get_time()) * 1000);
  return time - (time % kTimerTickNanoseconds);
}

void SimulatedFiles::emit_event(Kind kind, const std::string& path, std::uint32_t cookie) {
  std::erase_if(watches_, [](const auto& watch) { return watch.expired(); });
  if (!is_in_directory(path)) {
    return;
  }
  for (const std::weak_ptr<EventQueue>& watch : watches_) {
    auto& [max_event_count, events] = *watch.lock();
    if (!events.empty() && events.back().kind == kind && events.back().path == path) {
      continue;  // The kernel merges it with the previous one.
    }
    if (events.size() < max_event_count) {
      events.push_back({kind, path, cookie});
    } else if (events.size() == max_event_count) {
      checker_.record_harmful_fault("inotify overflow");
      events.push_back({Kind::kOverflow});
    }
  }
}

void SimulatedFiles::emit_write_event(Kind kind, const InodePtr& file) {
  for (const auto& [path, other] : files_) {
    if (other == file) {
      if (kind == Kind::kCloseWrite) {
        simulator_.trace_event("files: close {} [{}, {})", path, file->packets.begin,
                               file->packets.end);
      }
      checker_.record_content(path, file->packets);
      emit_event(kind, path);
    }
  }
}

void SimulatedFiles::unlink_file(const std::string& path) {
  if (const auto node = files_.extract(path)) {
    node.mapped()->status.is_deleted = true;
    node.mapped()->status.change_time = get_file_time();
  }
}

void SimulatedFiles::check_destruction(OffsetRange packets) {
  const bool has_copy = std::ranges::any_of(files_, [&](const auto& item) {
    const auto& [path, file] = item;
    return is_listed(path) && file->packets.contains(packets) &&
           (!file->is_compressed || file->has_trailer);
  });
  if (!has_copy && !checker_.is_collected(packets)) {
    checker_.record_harmful_fault("uncollected file destroyed");
  }
}

SimulatedLister::SimulatedLister(Simulator& simulator, SimulatedFiles& files,
                                 std::optional<std::size_t> max_event_count)
    : simulator_(simulator), files_(files) {
  if (max_event_count) {
    queue_->max_event_count = *max_event_count;
    files.add_watch(queue_);
  }
}

void SimulatedLister::read_events() {
  for (const DirectoryEvent& event : queue_->events) {
    events_.apply_event(event);
  }
  queue_->events.clear();
}

void SimulatedLister::begin_listing() {
  listing_ = {.begin_time =
                  static_cast<std::int64_t>(to_capture_time(simulator_.get_time()) * 1000)};
  read_events();
  events_.begin_listing();
  unread_paths_ = files_.list_paths();
  std::ranges::reverse(unread_paths_);
  list_paths(simulator_.draw_integer(0, unread_paths_.size()));
}

DirectoryListing SimulatedLister::end_listing() {
  list_paths(0);
  read_events();
  events_.end_listing(*listing_);
  return *std::exchange(listing_, std::nullopt);
}

void SimulatedLister::list_paths(std::size_t remaining_count) {
  for (; unread_paths_.size() > remaining_count; unread_paths_.pop_back()) {
    if (const InodePtr file = files_.find_file(unread_paths_.back())) {
      listing_->entries.push_back(
          {std::move(unread_paths_.back()), file->status, files_.read_head(*file)});
    }
  }
}

}  // namespace trafmat::simulation
