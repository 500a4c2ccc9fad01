#include "cli/input_export.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <deque>
#include <future>

#include "block/frame/frame_builder.h"
#include "capture/input_reader.h"
#include "cli/input_options.h"
#include "cli/resampling_output.h"
#include "collector/input_matrix.h"
#include "common/service_context.h"
#include "query/explore/archive_export.h"
#include "query/explore/layer_link_reader.h"
#include "query/explore/matrix_export.h"
#include "query/volume/volume_ranking.h"

namespace trafmat {
namespace {

class OutputSink final : public ExportSink {
 public:
  explicit OutputSink(ExportOutput& output) : output_(output) {}

  void set_size(const ExportSize& size) override {
    output_.set_estimated_bytes(size.estimated_bytes);
  }

  Task<Status> write_part(SharedBytes part) override {
    co_return co_await write_thread_.run(Priority::kQuery,
                                         [&] { return output_.write_bytes(part.span()); });
  }

 private:
  ExportOutput& output_;
  WorkerPool write_thread_{1, "write"};
};

// Divides valid headers into archive members, which are encoded on up to `thread_count` threads.
class ArchiveWriter {
 public:
  ArchiveWriter(const CryptoPan* crypto_pan, const LinkSelection& selection,
                std::size_t thread_count, ExportOutput& output)
      : crypto_pan_(crypto_pan),
        selection_(selection),
        thread_count_(thread_count),
        output_(output) {}

  Status add_input(const Input& input) {
    TRAFMAT_TRY(reader_.open_input(input, ChecksumOrder::kBeforeRecords));
    while (true) {
      TRAFMAT_ASSIGN(const Resampler::Step step, reader_.read_headers());
      const HeaderSpan headers = step.headers;
      if (headers.empty()) {
        print_input_warnings(input, reader_.close_input());
        return {};
      }
      TRAFMAT_TRY(add_headers(headers));
    }
  }

  Status finish_archive() {
    print_resampling_warnings(reader_.get_resampling_statistics());
    if (!member_headers_.empty() || member_count_ == 0) {
      start_member();
    }
    return write_members(0);
  }

 private:
  Status add_headers(HeaderSpan headers) {
    for (const PacketHeader& header : headers) {
      if (header.status == 0) {
        member_headers_.push_back(header);
      }
      if (member_headers_.size() == kArchiveMemberPacketCount) {
        TRAFMAT_TRY(write_members(thread_count_ - 1));
        start_member();
      }
    }
    return {};
  }

  void start_member() {
    auto encode_member = [this, index = member_count_++,
                          headers = std::exchange(member_headers_, {})] {
      return encode_archive_member(index, {{aggregate_headers(headers, crypto_pan_)}}, selection_);
    };
    pending_members_.push_back(std::async(std::launch::async, std::move(encode_member)));
    member_headers_.reserve(kArchiveMemberPacketCount);
  }

  Status write_members(std::size_t max_pending_count) {
    for (; pending_members_.size() > max_pending_count; pending_members_.pop_front()) {
      TRAFMAT_TRY(output_.write_bytes(pending_members_.front().get().span()));
    }
    return {};
  }

  const CryptoPan* crypto_pan_;
  const LinkSelection& selection_;
  std::size_t thread_count_;
  ExportOutput& output_;
  InputReader reader_;
  std::vector<PacketHeader> member_headers_;
  std::size_t member_count_ = 0;
  std::deque<std::future<SharedBytes>> pending_members_;
};

Task<Status> export_layers(std::vector<LayerPtr> layers, const ExportOptions& options,
                           boost::json::object description, JobContext context, ExportSink& sink) {
  TRAFMAT_CO_ASSIGN(const auto reader,
                    co_await open_layer_reader(std::move(layers), options.selection, context));
  co_return co_await export_matrix(*reader, options.format, std::move(description), context, sink);
}

}  // namespace

Status export_inputs(std::span<const Input> inputs, const CryptoPan* crypto_pan,
                     const ExportOptions& options, std::size_t thread_count, ExportOutput& output) {
  if (options.format == ExportFormat::kTar) {
    TRAFMAT_TRY(check_inputs_are_finite(inputs));
    ArchiveWriter writer(crypto_pan, options.selection, thread_count, output);
    for (const Input& input : inputs) {
      TRAFMAT_TRY(writer.add_input(input));
    }
    return writer.finish_archive();
  }
  TRAFMAT_ASSIGN(InputMatrix matrix, build_input_matrix(inputs, crypto_pan, thread_count));
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    print_input_warnings(inputs[index], matrix.statistics[index]);
  }
  print_resampling_warnings(matrix.resampling);
  boost::json::object description{{"anonymized", crypto_pan != nullptr}};
  append_resampling_json(matrix.resampling, description);
  description.erase("represented_packets");  // The export may be filtered.
  clear_unknown_rate_json(matrix.statistics, description);
  ServiceContext context(1, thread_count, SIZE_MAX);
  if (options.selection.has_bytes) {
    TRAFMAT_ASSIGN(const VolumeAnswer bytes,
                   context.runtime.run_blocking(rank_local_volume(
                       matrix.layers, make_total_query(options.selection.get_filters()),
                       matrix.status_counts[0], context.workers)));
    description["valid_bytes"] = bytes.byte_count;
  }
  OutputSink sink(output);
  return context.runtime.run_blocking(
      export_layers(std::move(matrix.layers), options, std::move(description),
                    {context.workers, context.memory, Priority::kQuery}, sink));
}

}  // namespace trafmat
