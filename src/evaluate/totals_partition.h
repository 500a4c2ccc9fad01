#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/prefetch.h"
#include "evaluate/totals_format.h"

namespace trafmat {

// The blocks of one partition and entry format, without their headers.
template <typename Format>
struct EntryBlocks {
  using Word = Format::Word;

  void add_payload(ByteSpan payload) {
    payloads.push_back(payload);
    entry_count += payload.size() / sizeof(Word);
  }

  void prefetch_after(std::size_t index) const {
    if (index + 2 < payloads.size()) {
      prefetch_bytes(payloads[index + 2]);
    }
  }

  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    for (std::size_t index = 0; index < payloads.size(); ++index) {
      const ByteSpan payload = payloads[index];
      prefetch_after(index);
      for (std::size_t offset = 0; offset < payload.size(); offset += sizeof(Word)) {
        visit(load_unaligned<Word>(payload.data() + offset));
      }
    }
  }

  std::vector<ByteSpan> payloads;
  std::size_t entry_count = 0;
};

// A view of the entries that a reducer received for one partition.
struct TotalsPartition {
  [[nodiscard]] std::size_t get_entry_count() const {
    return narrow.entry_count + wide.entry_count;
  }

  AddressHash first_hash = 0;
  EntryBlocks<NarrowEntry> narrow;
  EntryBlocks<WideEntry> wide;
};

}  // namespace trafmat
