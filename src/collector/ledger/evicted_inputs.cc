#include "collector/ledger/evicted_inputs.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace trafmat {
namespace {

using Input = wire::LedgerEvictedInputs::Input;

// Bounds what the key, the encryption and the enclosing message add to a block.
constexpr std::size_t kBlockOverheadBytes = 128;

std::size_t count_block_bytes(const EvictedInputs::Block& block) {
  return kBlockOverheadBytes + block.ByteSizeLong();
}

// Of the prefixes of 2, 4, 8 and so on headers.
std::size_t count_prefix_digests(std::uint64_t record_count) {
  return std::bit_width(std::min(record_count, EvictedInputs::kMaxRecordCount) / 2);
}

bool is_hdr_input(const Input& input) { return input.record_count() != 0; }

}  // namespace

const EvictedInputs::Block& EvictedInputs::add_entry(const LedgerEntry& entry,
                                                     std::uint64_t file_mark) {
  if (blocks_.empty() ||
      std::cmp_greater_equal(blocks_.rbegin()->second.inputs_size(), kInputsPerBlock)) {
    append_block();
  }
  Block& block = blocks_.rbegin()->second;
  byte_count_ -= count_block_bytes(block);
  Input& input = *block.add_inputs();
  input.set_file_mark(file_mark);
  const KeyChain& chain = entry.chain;
  const std::size_t digest_count = count_prefix_digests(chain.record_count);
  if (entry.is_hdr && chain.prefix_digests.size() > digest_count) {
    input.set_record_count(chain.record_count);
    input.set_first_digest(chain.prefix_digests.front());
    for (const std::uint32_t digest : std::span(chain.prefix_digests).subspan(1, digest_count)) {
      input.mutable_prefix_digests()->push_back(static_cast<char>(digest & kPrefixDigestMask));
    }
    if (chain.record_count <= kMaxRecordCount) {
      input.set_digest(static_cast<std::uint32_t>(chain.digest));
    }
    if (!entry.record_digests.digests.empty() &&
        entry.record_digests.record_count == std::min(chain.record_count, kMaxRecordCount)) {
      input.set_record_digest(entry.record_digests.digests.front());
    }
  }
  byte_count_ += count_block_bytes(block);
  return block;
}

void EvictedInputs::append_block() {
  Block block;
  block.set_number(blocks_.empty() ? 0 : blocks_.rbegin()->first + 1);
  block.set_follows_forgotten_hdr_input(has_forgotten_hdr_input());
  if (blocks_.size() >= kMaxBlockCount) {
    const Block oldest = std::move(blocks_.extract(blocks_.begin()).mapped());
    byte_count_ -= count_block_bytes(oldest);
    if (std::ranges::any_of(oldest.inputs(), is_hdr_input)) {
      block.set_follows_forgotten_hdr_input(true);
    }
  }
  byte_count_ += count_block_bytes(block);
  blocks_.emplace(block.number(), block);
}

Status EvictedInputs::restore_block(const Block& block) {
  const bool has_valid_inputs = std::ranges::all_of(block.inputs(), [](const Input& input) {
    return input.record_count() <= INT64_MAX &&
           input.prefix_digests().size() == count_prefix_digests(input.record_count());
  });
  if (!has_valid_inputs || block.number() > INT64_MAX ||
      !blocks_.emplace(block.number(), block).second) {
    return make_error(ErrorCode::kCorrupt,
                      "the input ledger has an invalid block of evicted inputs with number={}",
                      block.number());
  }
  byte_count_ += count_block_bytes(block);
  return {};
}

bool EvictedInputs::has_file_mark(std::uint64_t file_mark) const {
  return std::ranges::any_of(blocks_ | std::views::values, [&](const Block& block) {
    return std::ranges::count(block.inputs(), file_mark, &Input::file_mark) != 0;
  });
}

std::vector<std::shared_ptr<const LedgerEntry>> EvictedInputs::find_hdr_inputs(
    const RecordKey& first_key) const {
  KeyChain first_chain;
  first_chain.add_keys({&first_key, 1});
  const std::uint32_t first_digest = first_chain.prefix_digests.front();
  std::vector<std::shared_ptr<const LedgerEntry>> entries;
  for (const Block& block : blocks_ | std::views::values) {
    for (const Input& input : block.inputs()) {
      if (input.first_digest() != first_digest || !is_hdr_input(input)) {
        continue;
      }
      KeyChain chain{input.record_count(), input.digest(), {first_digest & kPrefixDigestMask}};
      for (const char digest : input.prefix_digests()) {
        chain.prefix_digests.push_back(static_cast<std::uint8_t>(digest));
      }
      LedgerEntry entry{.is_hdr = true, .first_key = first_key, .chain = std::move(chain)};
      if (input.has_record_digest()) {
        entry.record_digests = {
            static_cast<std::uint32_t>(std::min(input.record_count(), kMaxRecordCount)),
            {input.record_digest()}};
      }
      entries.push_back(std::make_shared<const LedgerEntry>(std::move(entry)));
    }
  }
  return entries;
}

bool EvictedInputs::has_forgotten_hdr_input() const {
  return !blocks_.empty() && blocks_.rbegin()->second.follows_forgotten_hdr_input();
}

}  // namespace trafmat
