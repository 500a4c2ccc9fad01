#pragma once

#include <cstdint>

#include "collector/feed_sink.h"

namespace trafmat {

// Adds a stream's intent, and its position in SpoolProgress, to the commits of its InputSender.
class StreamSink final : public FeedSink {
 public:
  struct Options {
    std::uint64_t stream_id = 0;
    bool is_open = true;  // Unless the feed has stated its loss, or has closed it.
    bool has_spool = false;
    std::uint64_t source_begin = 0;  // The stream's offset of the sender's first record.
  };

  // `sink` must outlive this object.
  StreamSink(FeedSink& sink, Options options) : sink_(sink), options_(options) {}

  Status submit_commit(const FeedCommit& commit) override;
  Status flush() override { return sink_.flush(); }

 private:
  FeedSink& sink_;
  Options options_;
  InputExtent last_extent_;
};

}  // namespace trafmat
