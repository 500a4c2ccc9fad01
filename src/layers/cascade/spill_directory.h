#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "common/bytes.h"
#include "common/result.h"
#include "matrix/layer.h"

namespace trafmat {

// Moves layers to files. A file has no name, so the kernel deletes it when its layers are destroyed
// or the process ends. Thread-safe.
class SpillDirectory {
 public:
  // Writes fail with kDiskFull rather than leave less free than the optional `get_min_free_bytes`
  // returns. The optional `on_failure` runs on any thread when the disk fails a write or a read.
  explicit SpillDirectory(std::filesystem::path path,
                          std::function<std::uint64_t()> get_min_free_bytes = {},
                          std::function<void()> on_failure = {})
      : path_(std::move(path)),
        get_min_free_bytes_(std::move(get_min_free_bytes)),
        on_failure_(std::move(on_failure)) {}

  // Returns a packed layer equal to `layer` whose blocks are read from a file, and verified, on
  // each access. `on_read_error` runs on the reading thread if that fails. Blocks while writing.
  Result<LayerPtr> spill_layer(const Layer& layer, const std::function<void()>& on_read_error);

  // Returns a function that reads and verifies a copy of the non-empty `bytes`. Both block.
  using BytesReader = std::function<Result<SharedBytes>()>;
  Result<BytesReader> spill_bytes(ByteSpan bytes);

  // The size of the files that still exist.
  [[nodiscard]] std::uint64_t get_spilled_bytes() const { return *spilled_bytes_; }

 private:
  class File;

  // Small layers share a file, which bounds the number of descriptors.
  Result<std::shared_ptr<File>> get_writable_file();

  const std::filesystem::path path_;
  const std::function<std::uint64_t()> get_min_free_bytes_;
  const std::function<void()> on_failure_;
  std::mutex mutex_;
  std::weak_ptr<File> newest_file_;
  const std::shared_ptr<std::atomic<std::uint64_t>> spilled_bytes_ =
      std::make_shared<std::atomic<std::uint64_t>>(0);
};

}  // namespace trafmat
