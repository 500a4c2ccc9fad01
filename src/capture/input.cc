#include "capture/input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "capture/decoding/header_cache.h"
#include "capture/live/interface_source.h"
#include "capture/live/network_interface.h"
#include "capture/sampling/udp_listener.h"
#include "capture/status_counts.h"
#include "common/process.h"

namespace trafmat {
namespace {

constexpr std::string_view kUdpScheme = "udp://";
constexpr std::uint64_t kMaxCachedHeaderBytes = std::uint64_t{512} << 20;

Error prefix_error(const std::string& name, const Error& error) {
  return make_error(error.code, "{}: {}", name, error.message);
}

class NamedSource final : public HeaderSource {
 public:
  NamedSource(std::string name, std::unique_ptr<HeaderSource> source)
      : name_(std::move(name)), source_(std::move(source)) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    Result<std::span<const PacketHeader>> headers = source_->read_headers();
    if (!headers.ok()) {
      return prefix_error(name_, headers.error());
    }
    add_status_counts(*headers, status_counts_);
    return headers;
  }

  PacketLoss take_loss() override { return source_->take_loss(); }
  [[nodiscard]] std::span<const std::uint32_t> get_sampling_rates() const override {
    return source_->get_sampling_rates();
  }
  std::span<const CaptureTime> get_timestamps() override { return source_->get_timestamps(); }
  [[nodiscard]] std::shared_ptr<const SamplePosition> get_sample_position() const override {
    return source_->get_sample_position();
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = source_->get_statistics();
    statistics.status_counts = status_counts_;
    return statistics;
  }

 private:
  std::string name_;
  std::unique_ptr<HeaderSource> source_;
  StatusCounts status_counts_{};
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

Result<std::unique_ptr<ByteSource>> open_byte_source(const Input& input, const StopFlag& stop) {
  if (input.open_error) {
    return *input.open_error;
  }
  if (input.listed_file) {
    FileDescriptor descriptor(fcntl(input.listed_file->descriptor.get(), F_DUPFD_CLOEXEC, 0));
    if (descriptor.get() < 0 || lseek(descriptor.get(), 0, SEEK_SET) < 0) {
      return make_system_error(errno, "open");
    }
    return make_descriptor_source(std::move(descriptor), stop, input.may_grow,
                                  input.listed_file->head, input.end_offset);
  }
  if (input.rewinder && !input.rewinder->needs_bytes()) {
    return input.rewinder->make_source(nullptr);
  }
  FileDescriptor descriptor(input.name == "-" ? dup(STDIN_FILENO)
                                              : open(input.name.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor.get() < 0) {
    return make_system_error(errno, "open");
  }
  const int descriptor_number = descriptor.get();
  auto bytes = make_descriptor_source(std::move(descriptor), stop, input.may_grow);
  if (input.read_ahead && !input.is_regular_file()) {
    bytes = input.read_ahead->make_source(std::move(bytes), descriptor_number);
  }
  return input.rewinder ? input.rewinder->make_source(std::move(bytes)) : std::move(bytes);
}

// Opens a regular file, after reading it to its end if it has checksums. Decompression costs far
// more than parsing, so the headers of that pass are kept if they fit in memory.
Result<std::unique_ptr<HeaderSource>> open_verified_file(const Input& input, const StopFlag& stop) {
  const bool is_standard_input = input.name == "-";
  const off_t initial_offset = is_standard_input ? lseek(STDIN_FILENO, 0, SEEK_CUR) : 0;
  const auto open_bytes = [&]() -> Result<std::unique_ptr<ByteSource>> {
    if (is_standard_input && lseek(STDIN_FILENO, initial_offset, SEEK_SET) < 0) {
      return make_system_error(errno, "lseek");
    }
    return open_byte_source(input, stop);
  };
  TRAFMAT_ASSIGN(auto bytes, open_bytes());
  TRAFMAT_ASSIGN(auto source,
                 open_stream_source(std::move(bytes), input.format, input.name, {}, input.options));
  if (!source->get_statistics().is_compressed) {
    return source;
  }
  Result<std::unique_ptr<HeaderSource>> cache = cache_headers(
      *source, std::min(kMaxCachedHeaderBytes, get_physical_memory_bytes() / 16), stop);
  if (cache.ok() && *cache != nullptr) {
    return cache;
  }
  if (!cache.ok()) {
    // If the checksums hold, the packets before a malformed record count.
    TRAFMAT_ASSIGN(bytes, open_bytes());
    TRAFMAT_TRY(verify_stream_checksums(std::move(bytes), input.format, input.name));
  }
  TRAFMAT_ASSIGN(bytes, open_bytes());
  return open_stream_source(std::move(bytes), input.format, input.name, {}, input.options);
}

Result<std::unique_ptr<HeaderSource>> open_unnamed_source(const Input& input, const StopFlag& stop,
                                                          ChecksumOrder order) {
  if (input.kind == InputKind::kInterface) {
    return open_interface_source(input.name, stop, input.options);
  }
  if (input.kind == InputKind::kUdpSocket) {
    return open_udp_listener(input.name.substr(kUdpScheme.size()), input.senders,
                             SampleDecoder::create(input.format, input.options), stop,
                             input.load_sample_index);
  }
  if (order == ChecksumOrder::kBeforeHeaders && input.is_regular_file()) {
    return open_verified_file(input, stop);
  }
  std::optional<MemberBuffering> buffering;
  if (order == ChecksumOrder::kBeforeHeaders) {
    buffering = {.max_bytes = get_physical_memory_bytes() / 4};
  }
  TRAFMAT_ASSIGN(auto bytes, open_byte_source(input, stop));
  return open_stream_source(std::move(bytes), input.format, input.name, buffering, input.options);
}

}  // namespace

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
  } else if (uncompressed_name.ends_with(".hdr")) {
    input.format = InputFormat::kHdr;
  }
  if (input.is_live() && format && format != input.format) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: an interface has input format pcap, and a UDP socket has sflow or ipfix",
                      name);
  }
  input.format = format.value_or(input.format);
  return input;
}

Result<std::unique_ptr<HeaderSource>> Input::open_source(const StopFlag& stop,
                                                         ChecksumOrder order) const {
  Input input = *this;
  // The next run reads a file again if this one is stopped.
  input.options.is_continued = [&stop, is_file = kind == InputKind::kFile,
                                has_successor = has_successor] {
    return stop ? is_file : has_successor;
  };
  Result<std::unique_ptr<HeaderSource>> source = open_unnamed_source(input, stop, order);
  if (!source.ok()) {
    return prefix_error(get_display_name(), source.error());
  }
  return std::make_unique<NamedSource>(get_display_name(), std::move(*source));
}

Result<FileStatus> Input::read_status() const {
  if (!listed_file) {
    return lost_capture ? lost_capture->status : read_file_status(name);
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
