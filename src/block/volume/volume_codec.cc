#include "block/volume/volume_codec.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "block/volume/volume_columns.h"

namespace trafmat {
namespace {

constexpr std::size_t kTypicalBytesPerEntry = 8;

Error make_block_error(const VolumeTable::Block& block, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "the volume block at byte_offset={} {}",
                    block.byte_offset, problem);
}

// Decodes the columns with indexes in [begin, end).
Status read_columns(ByteReader& reader, VolumeColumns& columns, int begin, int end) {
  for (int index = begin; index < end; ++index) {
    TRAFMAT_TRY(decode_column(reader, {columns[index], columns.size}));
  }
  return {};
}

// `reader` is at the columns of `block`, which has `size` entries.
Result<VolumeRange> decode_key_range(const VolumeTable::Block& block, ByteReader reader,
                                     std::size_t size) {
  VolumeColumns columns;
  columns.size = size;
  TRAFMAT_TRY(read_columns(reader, columns, 0, VolumeColumns::kPacketCounts));
  if (!restore_links(columns, block.keys.get_links()) || !restore_services(columns)) {
    return make_block_error(block, "has entries that are out of order or out of range");
  }
  return VolumeRange{columns.get_volume_key(0), columns.get_volume_key(size - 1)};
}

// Returns the indexes of the entries in `range`. `columns` must have their services.
OffsetRange find_entries(const VolumeColumns& columns, VolumeRange range) {
  const auto count_entries = [&](auto precedes) {
    std::size_t count = 0;
    for (std::size_t step = kVolumeBlockSize; step > 0; step /= 2) {
      if (count + step <= columns.size && precedes(columns.get_volume_key(count + step - 1))) {
        count += step;
      }
    }
    return count;
  };
  return {count_entries([&](VolumeKey key) { return key < range.first; }),
          count_entries([&](VolumeKey key) { return key <= range.last; })};
}

}  // namespace

VolumeEncoder::VolumeEncoder(std::size_t expected_entry_count) {
  if (expected_entry_count != 0) {
    reserve_entries(expected_entry_count);
    writer_.reserve_bytes(expected_entry_count * kTypicalBytesPerEntry);
  }
}

void VolumeEncoder::append_entries(std::span<const VolumeEntry> entries) {
  if (size_ + entries.size() > max_unchecked_size_) {
    reserve_entries(2 * (size_ + entries.size()));
  }
  while (!entries.empty()) {
    append_entry(entries.front());
    const std::size_t count =
        std::min(entries.size() - 1, max_unchecked_size_ - std::min(size_, max_unchecked_size_));
    std::ranges::copy(entries.subspan(1, count), entries_.get() + size_);
    size_ += count;
    entries = entries.subspan(1 + count);
  }
}

void VolumeEncoder::prepare_entry(const VolumeEntry& entry) {
  constexpr std::size_t kMinCapacity = 16;
  if (size_ < kVolumeBlockSize) {
    reserve_entries(std::max(kMinCapacity, 2 * size_));
  } else if (size_ == kMaxVolumeBlockSize ||
             entries_[size_ - 1].get_volume_key() != entry.get_volume_key()) {
    write_block();
  }
}

void VolumeEncoder::reserve_entries(std::size_t entry_count) {
  if (max_unchecked_size_ < kVolumeBlockSize) {
    max_unchecked_size_ = std::min(entry_count, kVolumeBlockSize);
    auto entries = std::make_unique_for_overwrite<VolumeEntry[]>(
        entry_count < kVolumeBlockSize ? entry_count : kMaxVolumeBlockSize);
    std::copy_n(entries_.get(), size_, entries.get());
    entries_ = std::move(entries);
  }
}

void VolumeEncoder::write_block() {
  const std::span<const VolumeEntry> entries(entries_.get(), std::exchange(size_, 0));
  VolumeColumns columns;
  store_entries(entries, columns);
  writer_.write_value(entries.front().link);
  writer_.write_value(entries.back().link);
  writer_.write_section([&] {
    writer_.write_value<std::uint16_t>(entries.size());
    for (int index = 0; index < VolumeColumns::kColumnCount; ++index) {
      encode_column({columns[index], columns.size}, writer_);
    }
  });
}

SharedBytes VolumeEncoder::finish_table() && {
  if (size_ == 0) {
    return {};
  }
  write_block();
  writer_.write_padding();
  return std::move(writer_).take_bytes();
}

Result<VolumeRun> parse_volume_table(SharedBytes bytes, std::size_t extra_byte_count) {
  VolumeTable table{.extra_byte_count = extra_byte_count};
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(bytes.span()));
  std::optional<VolumeKey> decoded_key;  // The last that is exact.
  std::uint32_t entry_count = 0;
  for (std::size_t end = 0; table.blocks.empty() || end + kStreamPadding < bytes.size();) {
    KeyRange links;
    TRAFMAT_ASSIGN(links.first, reader.read_value<LinkKey>());
    TRAFMAT_ASSIGN(links.last, reader.read_value<LinkKey>());
    TRAFMAT_ASSIGN(const ByteSpan columns, reader.read_section());
    ByteReader column_reader(columns);
    TRAFMAT_ASSIGN(const std::size_t size, column_reader.read_value<std::uint16_t>());
    VolumeTable::Block block{VolumeRange::from_links(links),
                             static_cast<std::size_t>(columns.data() - bytes.data()),
                             static_cast<std::uint32_t>(columns.size()), entry_count += size};
    if (size == 0 || size > kMaxVolumeBlockSize) {
      return make_block_error(block, fmt::format("has entry_count={}", size));
    }
    if (links.first > links.last ||
        (!table.blocks.empty() && table.blocks.back().keys.get_links().last > links.first)) {
      return make_block_error(block, "is out of order");
    }
    if (links.first == links.last && size >= kVolumeBlockSize) {
      TRAFMAT_ASSIGN(block.keys, decode_key_range(block, column_reader, size));
      if (decoded_key >= block.keys.first) {
        return make_block_error(block, "has services that are out of order");
      }
      decoded_key = block.keys.last;
      for (VolumeTable::Block& earlier : std::views::reverse(table.blocks)) {
        if (earlier.keys.last <= block.keys.first) {
          break;
        }
        earlier.keys.last = block.keys.first;
      }
    } else {
      block.keys.first = std::max(block.keys.first, decoded_key.value_or(0));
    }
    end = block.byte_offset + block.byte_count;
    table.blocks.push_back(block);
  }
  table.bytes = std::move(bytes);
  return VolumeRun{std::make_shared<const VolumeTable>(std::move(table))};
}

VolumeReader::VolumeReader(VolumeRun run, Options options)
    : run_(std::move(run)), options_(options), blocks_(run_.find_blocks()) {}

Result<std::span<const VolumeEntry>> VolumeReader::read_entries() {
  for (entries_ = {}; entries_.empty() && !blocks_.empty(); blocks_ = blocks_.subspan(1)) {
    TRAFMAT_TRY(decode_block(blocks_.front()));
  }
  return std::span<const VolumeEntry>(entries_);
}

Status VolumeReader::decode_block(const VolumeTable::Block& block) {
  const VolumeTable& table = *run_.table;
  if (!table.reader) {
    // The decoder first follows the headers of the columns, and would wait for each.
    for (std::size_t offset = 0; offset < block.byte_count; offset += 64) {
      __builtin_prefetch(table.bytes.data() + block.byte_offset + offset, 0, 2);
    }
    return decode_columns(
        block, ByteReader(table.bytes.span().subspan(block.byte_offset, block.byte_count)));
  }
  TRAFMAT_ASSIGN(const SharedBytes bytes,
                 table.reader(block.byte_offset, block.byte_count + kStreamPadding));
  return decode_columns(block, ByteReader(bytes.span().first(block.byte_count)));
}

Status VolumeReader::decode_columns(const VolumeTable::Block& block, ByteReader reader) {
  VolumeColumns columns;
  TRAFMAT_ASSIGN(columns.size, reader.read_value<std::uint16_t>());
  if (columns.size == 0 || columns.size > kMaxVolumeBlockSize) {
    return make_block_error(block, fmt::format("has entry_count={}", columns.size));
  }
  TRAFMAT_TRY(read_columns(reader, columns, 0, VolumeColumns::kProtocols));
  if (!restore_links(columns, block.keys.get_links())) {
    return make_block_error(block, "has other links than its header states");
  }
  EntrySelection selection;
  if (!select_links(columns, options_.destinations, run_.tiles.get(), selection)) {
    return {};
  }

  const bool crosses_range = block.keys.first < run_.keys.first || block.keys.last > run_.keys.last;
  OffsetRange indexes{0, columns.size};
  if (options_.keeps_services || crosses_range) {
    TRAFMAT_TRY(
        read_columns(reader, columns, VolumeColumns::kProtocols, VolumeColumns::kPacketCounts));
    if (!restore_services(columns) || previous_key_ >= columns.get_key(0)) {
      return make_block_error(block, "has entries that are out of order or out of range");
    }
    previous_key_ = columns.get_key(columns.size - 1) | VolumeEntry::kSliceMask;
    indexes = crosses_range ? find_entries(columns, run_.keys) : indexes;
  } else {
    for (int index = VolumeColumns::kProtocols; index < VolumeColumns::kSlices; ++index) {
      TRAFMAT_TRY(skip_column(reader, columns.size));
    }
    TRAFMAT_TRY(run_.slice_mask == VolumeRun::kAllSlices
                    ? skip_column(reader, columns.size)
                    : decode_column(reader, {columns[VolumeColumns::kSlices], columns.size}));
  }
  TRAFMAT_TRY(
      read_columns(reader, columns, VolumeColumns::kPacketCounts, VolumeColumns::kColumnCount));
  remove_entries(selection, indexes, run_.slice_mask, options_.keeps_services, columns);

  if (columns.size > capacity_) {
    capacity_ = std::min(2 * columns.size, kMaxVolumeBlockSize);
    storage_ = std::make_unique_for_overwrite<VolumeEntry[]>(capacity_ + kLinkPadding);
  }
  const std::uint64_t slice_bits = options_.keeps_slices ? VolumeEntry::kSliceMask : 0;
  const std::uint64_t tag_mask =
      options_.keeps_services ? ~VolumeEntry::kSliceMask | slice_bits : 0;
  entries_ = {storage_.get(), load_entries(columns, tag_mask, storage_.get())};
  return reader.expect_end();
}

}  // namespace trafmat
