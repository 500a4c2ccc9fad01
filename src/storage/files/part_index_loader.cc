#include "storage/files/part_index_loader.h"

#include <algorithm>
#include <utility>

namespace trafmat {

Task<Result<PartPin>> PartIndexLoader::pin_parts(PartSelection selection) {
  const PartPin pin = std::make_shared<const PartSelection>(std::move(selection));
  std::unique_lock lock(mutex_);
  if (pins_.size() == pins_.capacity()) {
    std::erase_if(pins_, [](const auto& other) { return other.expired(); });
  }
  pins_.push_back(pin);
  while (const std::optional<PartFileNumber> file = find_unloaded_file(*pin)) {
    const auto [entry, is_new] = loads_.try_emplace(*file);
    const Future<Status> load = entry->second;
    lock.unlock();
    if (is_new) {
      spawn_task(executor_, load_file(*file, load));
    }
    TRAFMAT_CO_TRY(co_await load.wait());
    lock.lock();
  }
  co_return pin;
}

void PartIndexLoader::unload_excess() {
  // One file per turn of the lock, which the writes of new parts also need.
  for (std::size_t skipped_count = 0;;) {
    const std::lock_guard lock(mutex_);
    if (index_.get_entry_bytes() <= max_entry_bytes_ ||
        skipped_count >= index_.get_loaded_files().size()) {
      return;
    }
    const PartFileNumber file = index_.get_loaded_files()[skipped_count];
    const std::optional<SegmentInfo> info = segments_.find_segment(make_part_file_id(file));
    if (info && info->is_closed && !is_pinned(file)) {
      index_.unload_file(file, info->sequences.end);
      segments_.release_index(info->id);
    } else {
      ++skipped_count;
    }
  }
}

std::optional<PartFileNumber> PartIndexLoader::find_unloaded_file(
    const PartSelection& selection) const {
  if (selection.file && index_.is_unloaded(*selection.file)) {
    return selection.file;
  }
  for (const FeedRange& frames : selection.frames) {
    if (const auto files = index_.list_unloaded_files(frames); !files.empty()) {
      return files.front();
    }
  }
  return std::nullopt;
}

bool PartIndexLoader::is_pinned(PartFileNumber file) const {
  return std::ranges::any_of(pins_, [&](const std::weak_ptr<const PartSelection>& weak_pin) {
    const PartPin pin = weak_pin.lock();
    return pin && (pin->file == file || std::ranges::any_of(pin->frames, [&](const auto& frames) {
                     return index_.intersects_file(file, frames);
                   }));
  });
}

Task<> PartIndexLoader::load_file(PartFileNumber file, Future<Status> result) {
  Result<PartFileContents> contents = PartFileContents();
  if (std::optional<SegmentInfo> info = segments_.find_segment(make_part_file_id(file))) {
    contents = co_await load_part_file(segments_, std::move(*info));
  }
  // The file has expired meanwhile, or another program has deleted it.
  if (!contents && contents.error().code == ErrorCode::kNotFound) {
    contents = PartFileContents();
  }
  {
    const std::lock_guard lock(mutex_);
    loads_.erase(file);
    if (contents && index_.is_unloaded(file)) {
      on_load_(file, index_.load_file(file, contents->parts), contents->is_damaged);
    }
  }
  unload_excess();
  result.set_value(contents ? Status{} : contents.error());
}

}  // namespace trafmat
