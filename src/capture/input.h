#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/files/file_status.h"
#include "capture/ip_address.h"
#include "capture/record_decoder.h"
#include "capture/stream_source.h"

namespace trafmat {

enum class InputKind : std::uint8_t {
  kFile,    // A regular file, which can be read again.
  kStream,  // Standard input, a named pipe or a device.
  kInterface,
  kUdpSocket,
};

// When the checksum of a compressed member is verified, relative to the records that it covers.
enum class ChecksumOrder : std::uint8_t {
  kAfterRecords,   // For a caller that discards all records after an error.
  kBeforeRecords,  // Reads a file ahead, and buffers each member of a pipe in memory.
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

// What a file had when resolve_inputs() listed its directory.
struct ListedContent {
  std::size_t listing_index = 0;  // Equal for the files of one listing.
  CaptureTime first_timestamp = 0;
  // Of ListedFile::head. They identify a file without timestamps.
  std::size_t head_size = 0;
  std::size_t head_hash = 0;
  std::int64_t change_time = 0;
  // Every file of the directory with at most this change time is this input or an earlier one.
  std::int64_t watermark = 0;
  std::int64_t max_watermark = 0;  // That of the listing's last input.
};

// Returns whether a packet is so new that its capture program is presumed to be running.
[[nodiscard]] bool is_recent_capture_time(CaptureTime time);

// Makes the message begin with `name`, unless it does.
[[nodiscard]] Error prefix_input_error(const std::string& name, const Error& error);

// An input as a user names it.
struct Input {
  // `name` is "-", "udp://[address]:port", a path or, if no such path exists, a network interface.
  // Without a format, a socket is sFlow, a name that ends in ".hdr" or ".hdrx" before any
  // compression suffix is such a stream, and anything else is a capture.
  static Result<Input> resolve(const std::string& name, const InputSettings& settings);
  // Does not access the file system, so a file that is open need not have `name` any more.
  static Result<Input> resolve(const std::string& name, const InputSettings& settings,
                               InputKind kind);

  // `stop` must outlive the source. Errors, including the source's, begin with the input's name.
  // Reads nothing yet.
  [[nodiscard]] Result<std::unique_ptr<RecordSource>> open_records(const StopFlag& stop,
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
  // If set, a regular file continues after its current end for as long as this returns true.
  std::function<bool()> may_grow;
  // If set, the file that had the name when it was listed.
  std::shared_ptr<const ListedFile> listed_file;
  std::optional<off_t> end_offset;  // If set, listed_file is read only up to it.
  std::optional<ListedContent> listed_content;
  bool has_successor = false;  // Whether another capture will be read after this one.
  // Whether packets may be missing before this input. The first record that is sent, unless it
  // continues the input's own ledger entry, then states the time since the feed's last packet.
  bool follows_unobserved_time = false;
  bool is_followed = false;
  // Of a followed file that has grown since it was refused. Its ambiguous records are then a stated
  // loss, and the others are sent.
  bool is_running_capture = false;
  // Of a followed file: its size in the last listing before it began with other records.
  std::optional<std::uint64_t> overwritten_size;
};

}  // namespace trafmat
