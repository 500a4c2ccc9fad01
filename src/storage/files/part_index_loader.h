#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/files/part_index.h"

namespace trafmat {

// Parts whose entries a caller needs.
struct PartSelection {
  std::vector<FeedRange> frames;       // The parts whose frames intersect one of these.
  std::optional<PartFileNumber> file;  // And the parts of this file.
};

// Keeps the entries of its selection loaded until it is destroyed. May outlive the store.
using PartPin = std::shared_ptr<const PartSelection>;

// Bounds the memory of a PartIndex: unloads closed files, earliest loaded first, and reads their
// directories again on demand. See journal/part-index.md. Thread-safe.
class PartIndexLoader {
 public:
  // Is called under `mutex` for each file that was loaded again.
  using LoadCallback = std::function<void(PartFileNumber, const PartFileLoad&, bool is_damaged)>;

  // `mutex` guards `index`. No caller of a member function may hold it.
  PartIndexLoader(SegmentStore& segments, Executor executor, std::mutex& mutex, PartIndex& index,
                  std::uint64_t max_entry_bytes, LoadCallback on_load)
      : segments_(segments),
        executor_(std::move(executor)),
        mutex_(mutex),
        index_(index),
        max_entry_bytes_(max_entry_bytes),
        on_load_(std::move(on_load)) {}

  // Fails with kOverloaded if a directory cannot be read for lack of descriptors or memory.
  Task<Result<PartPin>> pin_parts(PartSelection selection);

  // Unloads closed files that are not pinned until the entries take at most `max_entry_bytes`.
  void unload_excess();

 private:
  // Requires mutex_.
  [[nodiscard]] std::optional<PartFileNumber> find_unloaded_file(
      const PartSelection& selection) const;
  [[nodiscard]] bool is_pinned(PartFileNumber file) const;  // Requires mutex_.
  Task<> load_file(PartFileNumber file, Future<Status> result);

  SegmentStore& segments_;
  const Executor executor_;
  std::mutex& mutex_;  // Also guards pins_ and loads_.
  PartIndex& index_;
  const std::uint64_t max_entry_bytes_;
  const LoadCallback on_load_;
  std::vector<std::weak_ptr<const PartSelection>> pins_;
  std::map<PartFileNumber, Future<Status>> loads_;
};

}  // namespace trafmat
