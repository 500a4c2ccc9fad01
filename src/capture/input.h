#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/files/file_status.h"
#include "capture/files/read_ahead_buffer.h"
#include "capture/files/stream_rewinder.h"
#include "capture/ip_address.h"
#include "capture/sampling/sample_position.h"
#include "capture/stream_source.h"

namespace trafmat {

enum class InputKind : std::uint8_t {
  kFile,    // A regular file, which can be read again.
  kStream,  // Standard input, a named pipe or a device.
  kInterface,
  kUdpSocket,
};

// When the checksum of a compressed member is verified, relative to the headers that it covers.
enum class ChecksumOrder : std::uint8_t {
  kAfterHeaders,   // For a caller that discards all headers after an error.
  kBeforeHeaders,  // Reads a file ahead, and buffers each member of a pipe in memory.
};

// What a command's options say about all its inputs.
struct InputSettings {
  std::optional<InputFormat> format;
  DecodeOptions options;
  std::vector<IpNetwork> senders;  // See open_udp_listener().
};

struct ListedFile {
  FileDescriptor descriptor;
  std::string head;  // Of read_file_head().
};

struct Input;

// A capture that was deleted or rewritten before it was read, as it was last listed.
struct LostCapture {
  FileStatus status;
  CaptureTime first_timestamp = 0;
  // If set, it reads the deleted file, which an earlier run may have sent.
  std::shared_ptr<const Input> content;
  // How long all such contents together may still be read after a stop request.
  std::shared_ptr<std::chrono::nanoseconds> remaining_stop_time;
};

// As Input::listing_change_time and Input::listed_ids.
struct DirectoryListing {
  std::int64_t change_time = 0;
  std::shared_ptr<const std::vector<FileId>> ids;
};

// The captures of a directory that an earlier run has sent, and whose cursors the feed may lack.
struct CollectedRange {
  std::int64_t max_change_time = 0;
  CaptureTime timestamp_end = 0;  // Their first timestamps are less than this.
};

// An input as a user names it.
struct Input {
  // `name` is "-", "udp://[address]:port", a path or, if no such path exists, a network interface.
  // Without a format, a socket is sFlow, a name that ends in ".hdr" before any compression suffix
  // is a .hdr stream, and anything else is a capture.
  static Result<Input> resolve(const std::string& name, const InputSettings& settings);
  // Does not access the file system, so a file that is open need not have `name` any more.
  static Result<Input> resolve(const std::string& name, const InputSettings& settings,
                               InputKind kind);

  // `stop` must outlive the source. Errors, including the source's, begin with the input's name.
  [[nodiscard]] Result<std::unique_ptr<HeaderSource>> open_source(const StopFlag& stop,
                                                                  ChecksumOrder order) const;

  // Requires InputKind::kFile.
  Result<FileStatus> read_status() const;

  // Includes standard input that is redirected from a file.
  [[nodiscard]] bool is_regular_file() const;
  // Whether the input ends only by a StopFlag.
  [[nodiscard]] bool is_live() const {
    return kind == InputKind::kInterface || kind == InputKind::kUdpSocket;
  }
  [[nodiscard]] std::string get_display_name() const {
    return name == "-" ? "standard input" : name;
  }

  std::string name;
  InputKind kind = InputKind::kFile;
  InputFormat format = InputFormat::kPcap;
  bool has_explicit_format = false;
  DecodeOptions options;
  std::vector<IpNetwork> senders;
  SampleIndexLoader load_sample_index;  // See open_udp_listener().
  // If set, a regular file continues after its current end for as long as this returns true.
  std::function<bool()> may_grow;
  // If set, the file that had the name when it was listed.
  std::shared_ptr<const ListedFile> listed_file;
  std::optional<off_t> end_offset;  // If set, listed_file is read only up to it.
  // If set, the sources of a stream read through it.
  std::shared_ptr<StreamRewinder> rewinder;
  // If set, a stream that is no regular file is read through it.
  std::shared_ptr<ReadAheadBuffer> read_ahead;
  // If set, opening the input fails with it.
  std::optional<Error> open_error;
  std::optional<LostCapture> lost_capture;  // Only with open_error.
  // If not 0, the input is from a directory, and every file that sorts before it and has at most
  // this FileStatus::change_time was an earlier input.
  std::int64_t listing_change_time = 0;
  // Set with listing_change_time: the files of that listing.
  std::shared_ptr<const std::vector<FileId>> listed_ids;
  // If set, returns the newest values of those two, which advance while a followed file is read.
  std::function<DirectoryListing()> get_listing;
  // If set, the reader of a followed file calls it with what its session shows about other files.
  std::function<void(const CollectedRange&)> report_collected_range;
  // Set for a file of a directory that is not followed: its first timestamp when it was listed.
  std::optional<CaptureTime> listed_timestamp;
  // Set with it, from ListedFile::head. They identify a file without timestamps.
  std::size_t listed_head_size = 0;
  std::size_t listed_head_hash = 0;
  // Set in a followed directory: the greatest first timestamp of this run's earlier inputs, or 0.
  std::optional<CaptureTime> max_followed_timestamp;
  // In a followed directory: the first timestamp of this file or, with open_error, of the next one
  // that remains to be read. 0 if there is none.
  CaptureTime next_file_timestamp = 0;
  bool has_successor = false;  // Whether another capture will be read after this one.
  bool is_erased = false;  // Whether a follower saw it overwritten with bytes of no input format.
  bool has_read_original = false;  // Whether it is a compressed copy of an earlier input.
};

}  // namespace trafmat
