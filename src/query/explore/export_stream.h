#pragma once

#include <functional>
#include <memory>

#include "query/explore/export_sink.h"

namespace trafmat {

// Lets a reader pull the parts of an export, which advances only as fast as they are read. Copies
// refer to the same export; once all are destroyed, its next write fails. Use it from one executor.
class ExportStream {
 public:
  using Producer = std::function<Task<Status>(ExportSink&)>;

  // Starts `producer` and waits for its size. Returns its error if it fails before that.
  static Task<Result<ExportStream>> start_producer(Producer producer);

  [[nodiscard]] const ExportSize& get_size() const;

  // Returns the next part, no bytes at the end, or the producer's error.
  Task<Result<SharedBytes>> read_part() const;

 private:
  class Channel;
  struct ReaderToken {};

  std::shared_ptr<Channel> channel_;
  std::shared_ptr<ReaderToken> reader_token_ = std::make_shared<ReaderToken>();
};

}  // namespace trafmat
