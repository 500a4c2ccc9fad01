#include "collector/input_matrix.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "block/frame/frame_builder.h"
#include "block/volume/volume_merge.h"
#include "capture/input_reader.h"
#include "capture/status_counts.h"
#include "matrix/hierarchy.h"
#include "matrix/layer_sum.h"

namespace trafmat {
namespace {

constexpr std::size_t kBlockHeaderCount = get_window_size(kBlockLevel);

Status check_lengths(const Resampler::Step& step, const Input& input) {
  for (std::size_t index = 0; index < step.headers.size(); ++index) {
    if (step.headers[index].status == 0 &&
        (step.details.empty() || step.details[index].length == 0)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has packets without lengths, which --weight=bytes needs",
                        input.get_display_name());
    }
  }
  return {};
}

// Threads take turns reading a block of headers, then aggregate and merge in parallel. The
// hierarchy's offsets count all headers, valid or not, because only the total matters.
class MatrixBuilder {
 public:
  MatrixBuilder(std::span<const Input> inputs, const CryptoPan* crypto_pan)
      : crypto_pan_(crypto_pan), inputs_(inputs) {}

  void process_blocks() {
    HeaderBatch block;
    for (OffsetRange range = read_block(block); !block.headers.empty(); range = read_block(block)) {
      cascade_layer(range, aggregate_headers(block.headers, crypto_pan_, block.details));
    }
  }

  Result<InputMatrix> finish_matrix() {
    TRAFMAT_TRY(read_status_);
    matrix_.resampling = reader_.get_resampling_statistics();
    for (const auto& [range, entry] : hierarchy_.get_entries()) {
      matrix_.layers.push_back(entry.layer);
    }
    return std::move(matrix_);
  }

 private:
  // Leaves `block` empty at the end and after an error.
  OffsetRange read_block(HeaderBatch& block) {
    const std::lock_guard lock(input_mutex_);
    block.clear_headers();
    while (read_status_.ok() && !inputs_.empty() && block.headers.size() < kBlockHeaderCount) {
      block.headers.reserve(kBlockHeaderCount);
      read_status_ = extend_block(block);
    }
    return get_window_range(kBlockLevel, block_count_++);
  }

  Status extend_block(HeaderBatch& block) {
    if (!reader_.has_input()) {
      TRAFMAT_TRY(reader_.open_input(inputs_.front(), ChecksumOrder::kAfterRecords));
    }
    if (pending_headers_.empty()) {
      TRAFMAT_ASSIGN(const Resampler::Step step, reader_.read_headers());
      pending_headers_ = step.headers;
      pending_details_ = step.details;
      if (inputs_.front().options.keeps_details) {
        TRAFMAT_TRY(check_lengths(step, inputs_.front()));
      }
      add_status_counts(pending_headers_, matrix_.status_counts);
    }
    if (pending_headers_.empty()) {
      matrix_.statistics.push_back(reader_.close_input());
      inputs_ = inputs_.subspan(1);
    }
    const HeaderSpan headers = pending_headers_.first(
        std::min(pending_headers_.size(), kBlockHeaderCount - block.headers.size()));
    append_details(slice_details(pending_details_, 0, headers.size()), headers.size(),
                   block.headers.size(), block.details);
    pending_details_ = slice_details(pending_details_, headers.size());
    block.headers.insert(block.headers.end(), headers.begin(), headers.end());
    pending_headers_ = pending_headers_.subspan(headers.size());
    return {};
  }

  void cascade_layer(OffsetRange range, LayerPtr layer) {
    std::unique_lock lock(hierarchy_mutex_);
    hierarchy_.insert_layer(range, std::move(layer), {});
    while (const std::optional<Hierarchy::Merge> merge = hierarchy_.plan_merge(range, {})) {
      std::vector<LayerPtr> addends;
      for (const Hierarchy::Segment& segment : merge->inputs) {
        addends.push_back(hierarchy_.erase_layer(segment.range));
      }
      lock.unlock();
      LayerPtr sum = *compact_volume(sum_layers(addends));
      lock.lock();
      range = merge->window;
      hierarchy_.insert_layer(range, std::move(sum), {});
    }
  }

  const CryptoPan* crypto_pan_;

  std::mutex input_mutex_;         // Guards the members up to matrix_.
  std::span<const Input> inputs_;  // Those not yet read to their end.
  InputReader reader_;
  HeaderSpan pending_headers_;
  DetailSpan pending_details_;
  std::uint64_t block_count_ = 0;
  Status read_status_;
  InputMatrix matrix_;

  std::mutex hierarchy_mutex_;
  Hierarchy hierarchy_{{kBlockLevel, 23, 26, 29}};  // A layer holds fewer than 2^32 packets.
};

}  // namespace

Status check_inputs_are_finite(std::span<const Input> inputs) {
  if (const auto live = std::ranges::find_if(inputs, &Input::is_live); live != inputs.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a live input, which has no end",
                      live->name);
  }
  return {};
}

Result<InputMatrix> build_input_matrix(std::span<const Input> inputs, const CryptoPan* crypto_pan,
                                       std::size_t thread_count) {
  TRAFMAT_TRY(check_inputs_are_finite(inputs));
  MatrixBuilder builder(inputs, crypto_pan);
  {
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] { builder.process_blocks(); });
    }
  }
  return builder.finish_matrix();
}

}  // namespace trafmat
