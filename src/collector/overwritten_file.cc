#include "collector/overwritten_file.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

#include "capture/files/decompressor.h"
#include "capture/files/hdrx_record.h"
#include "capture/input_list.h"
#include "collector/admission/chain_matcher.h"
#include "common/clock.h"

namespace trafmat {
namespace {

constexpr std::chrono::nanoseconds kIdleTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);

// What the ledger has for the inode of a file that now begins with other records.
struct EarlierContent {
  const LedgerEntry* entry = nullptr;
  std::optional<std::uint64_t> size;  // Absent unless it was read to its end.
};

bool is_compressed_file(const Input& input) {
  return find_compression_by_suffix(input.name) != nullptr ||
         (input.format != InputFormat::kHdr &&
          find_compression_by_signature(as_byte_span(input.listed_file->head)) != nullptr);
}

// Returns the keys of the headers [begin, end) of a .hdr file, or none unless it has all of them.
std::vector<RecordKey> read_header_keys(const Input& input, std::uint64_t begin,
                                        std::uint64_t end) {
  const std::size_t record_bytes =
      input.options.is_hdrx ? sizeof(HdrxRecord) : sizeof(PacketHeader);
  std::vector<std::uint8_t> bytes((end - begin) * record_bytes);
  std::vector<RecordKey> keys;
  if (std::cmp_equal(pread(input.listed_file->descriptor.get(), bytes.data(), bytes.size(),
                           static_cast<off_t>(begin * record_bytes)),
                     bytes.size())) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += record_bytes) {
      keys.push_back(make_header_key(load_unaligned<PacketHeader>(&bytes[offset])));
    }
  }
  return keys;
}

bool begins_with_other_records(const Input& input, const LedgerEntry& entry) {
  if (!entry.is_hdr) {
    return read_first_timestamp(input).value_or(0) != entry.first_key.time;
  }
  KeyChain chain;
  chain.add_keys(read_header_keys(
      input, 0, std::min(entry.chain.record_count, ChainMatcher::kSimilarRecordCount)));
  const auto [own_end, entry_end] =
      std::ranges::mismatch(chain.prefix_digests, entry.chain.prefix_digests);
  return own_end != chain.prefix_digests.end() && entry_end != entry.chain.prefix_digests.end();
}

std::optional<EarlierContent> find_earlier_content(const Input& input, const FileId& id,
                                                   const InputLedger& ledger) {
  EarlierContent content;
  for (const auto& [entry_id, entry] : ledger.get_entries()) {
    for (const FileIdentity& file : entry->files) {
      if (file.status.id == id &&
          (content.entry == nullptr || entry->revision > content.entry->revision)) {
        const bool has_size = entry->is_closed && file.status.size != UINT64_MAX;
        content = {entry.get(), has_size ? std::optional(file.status.size) : std::nullopt};
      }
    }
  }
  const bool is_overwritten = content.entry != nullptr && !is_compressed_file(input) &&
                              begins_with_other_records(input, *content.entry);
  return is_overwritten ? std::optional(content) : std::nullopt;
}

bool has_earlier_headers(const Input& input, const LedgerEntry& entry) {
  const std::uint64_t end = entry.chain.record_count;
  return entry.tail_digest != 0 &&
         entry.tail_digest == compute_tail_digest(read_header_keys(
                                  input, end - std::min(end, kMaxTailKeyCount), end));
}

// If the records of both contents begin at the same offsets, the last one is the earlier content's.
// Otherwise the earlier bytes are a corrupt or an incomplete record.
bool has_earlier_packets(Input input, const LedgerEntry* entry, bool has_earlier_size,
                         const StopFlag& stop) {
  input.may_grow = nullptr;
  const auto source = input.open_records(stop, ChecksumOrder::kAfterRecords);
  std::optional<CaptureTime> first_time;
  CaptureTime last_time = 0;
  Result<RecordBatch> batch = source.ok() ? (*source)->read_records() : source.error();
  for (; batch.ok() && !batch->is_end; batch = (*source)->read_records()) {
    if (!batch->packets.empty()) {
      first_time = first_time.value_or(batch->packets.front().timestamp);
      last_time = batch->packets.back().timestamp;
    }
  }
  if (!first_time || stop) {
    return false;
  }
  if (!batch.ok()) {
    return batch.error().code != ErrorCode::kNotFound;
  }
  // Records after a hole begin with a loss. An upload of parallel ranges then fills that hole.
  if (entry != nullptr && entry->totals.recorded_loss.unknown_loss_count != 0 &&
      *first_time < entry->get_period().begin) {
    return false;
  }
  const bool is_in_earlier_period = entry != nullptr && entry->get_period().contains(last_time) &&
                                    !entry->get_period().contains(*first_time);
  return is_in_earlier_period || (has_earlier_size && (last_time < *first_time ||
                                                       (*source)->get_statistics().is_truncated));
}

}  // namespace

Result<FileStatus> wait_for_overwritten_file(const Input& input, const InputLedger& ledger,
                                             const StopFlag& stop) {
  TRAFMAT_ASSIGN(FileStatus status, input.read_status());
  const std::chrono::nanoseconds idle_duration(
      std::max<std::int64_t>((get_unix_micros() * 1000) - status.change_time, 0));
  if (idle_duration >= kIdleTimeout || !find_earlier_content(input, status.id, ledger)) {
    return status;
  }
  const std::uint64_t initial_size = status.size;
  TimePoint deadline = Clock::now() + kIdleTimeout - idle_duration;
  while (!stop && status.size == initial_size && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    const std::int64_t change_time = status.change_time;
    TRAFMAT_ASSIGN(status, input.read_status());
    if (status.change_time != change_time) {
      deadline = Clock::now() + kIdleTimeout;
    }
  }
  return status;
}

Status check_overwritten_file(const Input& input, const FileStatus& status,
                              const InputLedger& ledger, const StopFlag& stop) {
  const std::optional<EarlierContent> content = find_earlier_content(input, status.id, ledger);
  bool has_earlier_end = false;
  if (input.format == InputFormat::kHdr) {
    has_earlier_end = content && has_earlier_headers(input, *content->entry);
  } else if (!is_compressed_file(input)) {
    const bool has_earlier_size =
        input.overwritten_size == status.size || (content && content->size == status.size);
    has_earlier_end =
        (has_earlier_size || (content && !content->size)) &&
        has_earlier_packets(input, content ? content->entry : nullptr, has_earlier_size, stop);
  }
  if (!has_earlier_end) {
    return {};
  }
  return make_error(kPartlyOverwrittenCode,
                    "the file has new first packets, but seems to end with its earlier content, as "
                    "during `rsync --inplace`. Collect it when the upload is complete, or pass "
                    "--overlap append to read it as it is");
}

}  // namespace trafmat
