#pragma once

#include <cstdint>
#include <future>
#include <optional>

#include "capture/input.h"

namespace trafmat {

// Reads a deleted file through its descriptor, in a thread of its own, to determine whether another
// file has all its packets.
class RemovedFileScanner {
 public:
  struct Outcome {
    // The bytes that a compressed file decompresses to, even if it is incomplete. Null if it is
    // corrupt.
    std::optional<std::uint64_t> content_size;
    // Whether the copy begins with all headers, timestamps and recorded drops of the file.
    bool is_copy_complete = false;
  };

  // Sets is_copy_complete if `copy` is given, and otherwise content_size. Each input needs an
  // Input::listed_file whose offset nothing else uses.
  RemovedFileScanner(Input removed, std::optional<Input> copy);
  ~RemovedFileScanner() { stop_ = true; }

  // Returns nullopt while the scan runs. Do not call it again after it has returned the outcome.
  [[nodiscard]] std::optional<Outcome> take_outcome();

 private:
  StopFlag stop_ = false;
  std::future<Outcome> outcome_;
};

}  // namespace trafmat
