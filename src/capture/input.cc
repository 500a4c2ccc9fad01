#include "capture/input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <utility>

#include "capture/files/verified_source.h"
#include "capture/live/interface_source.h"
#include "capture/live/network_interface.h"
#include "capture/sampling/udp_listener.h"
#include "common/clock.h"
#include "common/process.h"

namespace trafmat {
namespace {

constexpr std::string_view kUdpScheme = "udp://";
constexpr std::uint64_t kMaxCachedRecordBytes = std::uint64_t{1} << 30;

class NamedSource final : public RecordSource {
 public:
  NamedSource(std::string name, std::unique_ptr<RecordSource> source)
      : name_(std::move(name)), source_(std::move(source)) {}

  Result<RecordBatch> read_records() override {
    Result<RecordBatch> batch = source_->read_records();
    if (!batch.ok()) {
      return prefix_input_error(name_, batch.error());
    }
    return batch;
  }

  InputStatistics get_statistics() override { return source_->get_statistics(); }

 private:
  std::string name_;
  std::unique_ptr<RecordSource> source_;
};

Result<InputKind> detect_kind(const std::string& name) {
  if (name == "-") {
    return InputKind::kStream;
  }
  if (name.starts_with(kUdpScheme)) {
    return InputKind::kUdpSocket;
  }
  if (struct stat status{}; stat(name.c_str(), &status) == 0) {
    if (S_ISDIR(status.st_mode)) {
      return make_system_error(EISDIR, name);
    }
    return S_ISREG(status.st_mode) ? InputKind::kFile : InputKind::kStream;
  }
  const int error_number = errno;
  if (is_network_interface(name)) {
    return InputKind::kInterface;
  }
  return make_system_error(error_number, name);
}

Result<std::shared_ptr<const ListedFile>> open_descriptor(const Input& input) {
  if (input.listed_file) {
    return input.listed_file;
  }
  FileDescriptor descriptor(input.name == "-" ? dup(STDIN_FILENO)
                                              : open(input.name.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor.get() < 0) {
    return make_system_error(errno, "open");
  }
  return std::make_shared<const ListedFile>(std::move(descriptor));
}

Result<std::unique_ptr<RecordSource>> open_unnamed_source(const Input& input, const StopFlag& stop,
                                                          ChecksumOrder order) {
  if (input.kind == InputKind::kInterface) {
    return open_interface_source(input.name, stop, input.options);
  }
  if (input.kind == InputKind::kUdpSocket) {
    return open_udp_listener(input.name.substr(kUdpScheme.size()), input.senders, stop);
  }
  TRAFMAT_ASSIGN(std::shared_ptr<const ListedFile> file, open_descriptor(input));
  const auto open_bytes = [file, &stop, may_grow = input.may_grow,
                           end_offset = input.end_offset]() -> Result<std::unique_ptr<ByteSource>> {
    FileDescriptor descriptor(fcntl(file->descriptor.get(), F_DUPFD_CLOEXEC, 0));
    if (descriptor.get() < 0) {
      return make_system_error(errno, "open");
    }
    return make_descriptor_source(std::move(descriptor), stop, may_grow, file->head, end_offset);
  };
  std::optional<MemberBuffering> buffering;
  if (order == ChecksumOrder::kBeforeRecords) {
    if (input.is_regular_file()) {
      return open_verified_source(open_bytes, input.format, input.name, input.options,
                                  std::min(kMaxCachedRecordBytes, get_physical_memory_bytes() / 16),
                                  stop);
    }
    buffering = {.max_bytes = get_physical_memory_bytes() / 4};
  }
  TRAFMAT_ASSIGN(auto bytes, open_bytes());
  return make_stream_source(std::move(bytes), input.format, input.name, buffering, input.options);
}

}  // namespace

bool is_recent_capture_time(CaptureTime time) {
  constexpr std::chrono::microseconds kMaxAge = std::chrono::minutes(1);
  return time != 0 && std::cmp_greater_equal(time, get_unix_micros() - kMaxAge.count());
}

Error prefix_input_error(const std::string& name, const Error& error) {
  return error.message.starts_with(name + ": ")
             ? error
             : make_error(error.code, "{}: {}", name, error.message);
}

Result<Input> Input::resolve(const std::string& name, const InputSettings& settings) {
  TRAFMAT_ASSIGN(const InputKind kind, detect_kind(name));
  return resolve(name, settings, kind);
}

Result<Input> Input::resolve(const std::string& name, const InputSettings& settings,
                             InputKind kind) {
  const std::optional<InputFormat> format = settings.format;
  Input input{.name = name,
              .kind = kind,
              .has_explicit_format = format.has_value(),
              .options = settings.options,
              .senders = settings.senders};
  const std::string_view uncompressed_name = remove_compression_suffix(name);
  for (const std::string_view suffix : {".7z", ".tar", ".tgz", ".zip"}) {
    if (uncompressed_name.ends_with(suffix)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{}: {} files are not supported; unpack it, or pipe its content to standard input", name,
          suffix);
    }
  }
  if (input.kind == InputKind::kUdpSocket) {
    input.format = format == InputFormat::kIpfix ? InputFormat::kIpfix : InputFormat::kSflow;
  } else if (uncompressed_name.ends_with(".hdr") || uncompressed_name.ends_with(".hdrx")) {
    input.format = InputFormat::kHdr;
    input.options.is_hdrx |= !format && uncompressed_name.ends_with(".hdrx");
  }
  if (input.is_live() && format && format != input.format) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: an interface has input format pcap, and a UDP socket has sflow or ipfix",
                      name);
  }
  input.format = format.value_or(input.format);
  return input;
}

Result<std::unique_ptr<RecordSource>> Input::open_records(const StopFlag& stop,
                                                          ChecksumOrder order) const {
  Result<std::unique_ptr<RecordSource>> source = open_unnamed_source(*this, stop, order);
  if (!source.ok()) {
    return prefix_input_error(get_display_name(), source.error());
  }
  return std::make_unique<NamedSource>(get_display_name(), std::move(*source));
}

Result<FileStatus> Input::read_status() const {
  if (!listed_file) {
    return read_file_status(name);
  }
  TRAFMAT_ASSIGN(FileStatus status, read_file_status(listed_file->descriptor.get()));
  status.change_time = std::max(status.change_time, read_link_change_time(name));
  return status;
}

bool Input::is_regular_file() const {
  struct stat status{};
  return kind == InputKind::kFile ||
         (name == "-" && fstat(STDIN_FILENO, &status) == 0 && S_ISREG(status.st_mode));
}

}  // namespace trafmat
