#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "collector/ledger/ledger_entry.h"
#include "common/result.h"
#include "protocol/ledger.pb.h"

namespace trafmat {

// What a ledger keeps of each entry that it evicts: the version of its file and, because a .hdr
// input has no period, the digests of its first headers. That takes about 11 bytes for a capture,
// 35 for a .hdr input and 40 for a .hdrx input. Each block is one value of the table. Lookups take
// linear time.
class EvictedInputs {
 public:
  using Block = wire::LedgerEvictedInputs;

  static constexpr std::size_t kInputsPerBlock = 128;
  // The newest block is incomplete, so at least 65,536 inputs are kept.
  static constexpr std::size_t kMaxBlockCount = 513;
  // The headers that the digests cover.
  static constexpr std::uint64_t kMaxRecordCount = 4096;
  // The bits that are kept of each of KeyChain::prefix_digests.
  static constexpr std::uint32_t kPrefixDigestMask = 0xFF;

  // `file_mark` identifies a version of a file that has no other records, or is 0. Returns the
  // changed block, which replaces the one with the same number modulo kMaxBlockCount.
  const Block& add_entry(const LedgerEntry& entry, std::uint64_t file_mark);
  // Blocks may be restored in any order. Returns kCorrupt for an invalid one.
  Status restore_block(const Block& block);

  [[nodiscard]] bool has_file_mark(std::uint64_t file_mark) const;
  // Returns an entry without an id for each .hdr input that begins with `first_key`. Its chain has
  // the record count, the low 32 bits of the digest, and masked prefix digests.
  [[nodiscard]] std::vector<std::shared_ptr<const LedgerEntry>> find_hdr_inputs(
      const RecordKey& first_key) const;
  // Whether a .hdr input has left the oldest block.
  [[nodiscard]] bool has_forgotten_hdr_input() const;
  // Of kMaxLedgerBytes.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  void append_block();

  std::map<std::uint64_t, Block> blocks_;  // By number.
  std::size_t byte_count_ = 0;
};

}  // namespace trafmat
