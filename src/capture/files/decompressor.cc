#include "capture/files/decompressor.h"

#include <bzlib.h>
#include <isa-l/igzip_lib.h>
#include <lz4frame.h>
#include <lzma.h>
#include <zstd.h>

#include <algorithm>
#include <array>

namespace trafmat {
namespace {

Error make_corruption_error(std::string_view format, std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "corrupt {} data: {}", format, cause);
}

class GzipDecompressor final : public Decompressor {
  void start_member() override {
    isal_inflate_init(&state_);
    state_.crc_flag = ISAL_GZIP_NO_HDR_VER;
    isal_gzip_header_init(&header_);
    has_header_ = false;
  }

  Result<Progress> continue_member(ByteSpan input, std::span<std::uint8_t> output) override {
    state_.next_in = const_cast<std::uint8_t*>(input.data());
    state_.avail_in = static_cast<std::uint32_t>(input.size());
    state_.next_out = output.data();
    state_.avail_out = static_cast<std::uint32_t>(output.size());
    int code = has_header_ ? ISAL_DECOMP_OK : isal_read_gzip_header(&state_, &header_);
    if (code == ISAL_DECOMP_OK) {
      has_header_ = true;
      code = isal_inflate(&state_);
    }
    if (code < 0) {
      return make_corruption_error(
          "gzip", code == ISAL_INCORRECT_CHECKSUM ? "checksum mismatch" : "invalid encoding");
    }
    return Progress{state_.avail_in, state_.avail_out, state_.block_state == ISAL_BLOCK_FINISH};
  }

  inflate_state state_{};
  isal_gzip_header header_{};
  bool has_header_ = false;
};

class ZstdDecompressor final : public Decompressor {
  void start_member() override {
    constexpr int kMaxWindowLog = 31;  // That of `zstd --long=31`.
    TRAFMAT_CHECK(ZSTD_isError(ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax,
                                                      kMaxWindowLog)) == 0);
  }

  Result<Progress> continue_member(ByteSpan input, std::span<std::uint8_t> output) override {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer destination{output.data(), output.size(), 0};
    const std::size_t code = ZSTD_decompressStream(context_.get(), &destination, &source);
    if (ZSTD_isError(code) != 0) {
      return make_corruption_error("zstd", ZSTD_getErrorName(code));
    }
    return Progress{source.size - source.pos, destination.size - destination.pos, code == 0};
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), &ZSTD_freeDCtx};
};

class XzDecompressor final : public Decompressor {
  void start_member() override {
    constexpr std::uint64_t kMaxMemoryBytes = std::uint64_t{2} << 30;
    TRAFMAT_CHECK(lzma_stream_decoder(stream_.get(), kMaxMemoryBytes, 0) == LZMA_OK);
  }

  Result<Progress> continue_member(ByteSpan input, std::span<std::uint8_t> output) override {
    stream_->next_in = input.data();
    stream_->avail_in = input.size();
    stream_->next_out = output.data();
    stream_->avail_out = output.size();
    const lzma_ret code = lzma_code(stream_.get(), LZMA_RUN);
    // LZMA_BUF_ERROR only says that more input is needed.
    if (code != LZMA_OK && code != LZMA_STREAM_END && code != LZMA_BUF_ERROR) {
      return make_corruption_error("xz", code == LZMA_MEMLIMIT_ERROR
                                             ? "the dictionary exceeds 2 GiB"
                                             : "invalid encoding or checksum mismatch");
    }
    return Progress{stream_->avail_in, stream_->avail_out, code == LZMA_STREAM_END};
  }

  lzma_stream storage_{};
  std::unique_ptr<lzma_stream, decltype(&lzma_end)> stream_{&storage_, &lzma_end};
};

class Bzip2Decompressor final : public Decompressor {
  void start_member() override {
    stream_.reset();
    TRAFMAT_CHECK(BZ2_bzDecompressInit(&storage_, 0, 0) == BZ_OK);
    stream_.reset(&storage_);
  }

  Result<Progress> continue_member(ByteSpan input, std::span<std::uint8_t> output) override {
    stream_->next_in = const_cast<char*>(as_string_view(input).data());
    stream_->avail_in = static_cast<unsigned>(input.size());
    stream_->next_out = reinterpret_cast<char*>(output.data());
    stream_->avail_out = static_cast<unsigned>(output.size());
    const int code = BZ2_bzDecompress(stream_.get());
    if (code < 0) {
      return make_corruption_error("bzip2", "invalid encoding or checksum mismatch");
    }
    return Progress{stream_->avail_in, stream_->avail_out, code == BZ_STREAM_END};
  }

  bz_stream storage_{};
  std::unique_ptr<bz_stream, decltype(&BZ2_bzDecompressEnd)> stream_{nullptr, &BZ2_bzDecompressEnd};
};

class Lz4Decompressor final : public Decompressor {
  void start_member() override {
    if (!context_) {
      LZ4F_dctx* context = nullptr;
      TRAFMAT_CHECK(LZ4F_isError(LZ4F_createDecompressionContext(&context, LZ4F_VERSION)) == 0);
      context_.reset(context);
    }
  }

  Result<Progress> continue_member(ByteSpan input, std::span<std::uint8_t> output) override {
    std::size_t input_bytes = input.size();
    std::size_t output_bytes = output.size();
    const std::size_t code = LZ4F_decompress(context_.get(), output.data(), &output_bytes,
                                             input.data(), &input_bytes, nullptr);
    if (LZ4F_isError(code) != 0) {
      return make_corruption_error("lz4", LZ4F_getErrorName(code));
    }
    return Progress{input.size() - input_bytes, output.size() - output_bytes, code == 0};
  }

  std::unique_ptr<LZ4F_dctx, decltype(&LZ4F_freeDecompressionContext)> context_{
      nullptr, &LZ4F_freeDecompressionContext};
};

template <typename T>
std::unique_ptr<Decompressor> make_decompressor() {
  return std::make_unique<T>();
}

struct Signature {
  std::string_view bytes;
  CompressionFormat format;
};

constexpr CompressionFormat kZstd{"zstd", ".zst", &make_decompressor<ZstdDecompressor>};
constexpr auto kSignatures = std::to_array<Signature>({
    {"\x1F\x8B\x08", {"gzip", ".gz", &make_decompressor<GzipDecompressor>}},
    {"\x28\xB5\x2F\xFD", kZstd},
    {"\x50\x2A\x4D\x18", kZstd},  // pzstd begins with a skippable frame.
    {"\xFD\x37\x7A\x58", {"xz", ".xz", &make_decompressor<XzDecompressor>}},
    {"BZh", {"bzip2", ".bz2", &make_decompressor<Bzip2Decompressor>}},
    {"\x04\x22\x4D\x18", {"lz4", ".lz4", &make_decompressor<Lz4Decompressor>}},
});

template <typename Predicate>
const CompressionFormat* find_format(Predicate predicate) {
  const auto* signature = std::ranges::find_if(kSignatures, predicate);
  return signature != kSignatures.end() ? &signature->format : nullptr;
}

}  // namespace

Result<std::size_t> Decompressor::decompress_bytes(ByteSpan& input,
                                                   std::span<std::uint8_t> output) {
  if (!is_within_member_) {
    // Block devices and archivers pad a member with zeros, which gzip(1) also ignores.
    while (!input.empty() && input.front() == 0) {
      input = input.subspan(1);
    }
    if (input.empty()) {
      return std::size_t{0};
    }
    start_member();
    is_within_member_ = true;
  }
  while (true) {
    TRAFMAT_ASSIGN(const Progress progress, continue_member(input, output));
    input = input.last(progress.unused_input_bytes);
    is_within_member_ = !progress.is_member_complete;
    if (progress.unused_output_bytes != output.size() || input.empty() || !is_within_member_) {
      return output.size() - progress.unused_output_bytes;
    }
  }
}

const CompressionFormat* find_compression_by_signature(ByteSpan bytes) {
  return find_format([&](const Signature& signature) {
    return as_string_view(bytes).starts_with(signature.bytes);
  });
}

const CompressionFormat* find_compression_by_suffix(std::string_view file_name) {
  return find_format(
      [&](const Signature& signature) { return file_name.ends_with(signature.format.suffix); });
}

std::string_view remove_compression_suffix(std::string_view file_name) {
  const CompressionFormat* format = find_compression_by_suffix(file_name);
  file_name.remove_suffix(format != nullptr ? format->suffix.size() : 0);
  return file_name;
}

}  // namespace trafmat
