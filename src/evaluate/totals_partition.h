#pragma once

#include <algorithm>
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

  // Copies the entries to `output`, and calls visit(entries, size) for each part of up to
  // `batch_size` while it is in the cache.
  template <typename Visitor>
  void copy_entries(Word* output, std::ptrdiff_t batch_size, Visitor visit) const {
    Word* output_end = output;
    for (std::size_t index = 0; index < payloads.size(); ++index) {
      prefetch_after(index);
      std::ranges::copy(payloads[index], reinterpret_cast<std::uint8_t*>(output_end));
      output_end += payloads[index].size() / sizeof(Word);
      for (; output_end - output >= batch_size; output += batch_size) {
        visit(output, batch_size);
      }
    }
    visit(output, output_end - output);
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
