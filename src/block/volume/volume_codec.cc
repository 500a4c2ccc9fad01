#include "block/volume/volume_codec.h"

#include <algorithm>
#include <array>
#include <utility>

#include "block/codec/column_codec.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

enum ColumnIndex : std::uint8_t {
  kSourceDeltas,
  kDestinations,
  kProtocols,  // The first column that a reader of only the links skips.
  kSourcePorts,
  kDestinationPorts,
  kSlices,
  kPacketCounts,
  kLowByteCounts,
  kHighByteCounts,
  kColumnCount,
};

using Columns = std::array<ColumnArray<kMaxVolumeBlockSize>, kColumnCount>;

// The service of a link's first entry is stored as its difference from this one, which makes TCP,
// kHighPort and kNoPort small numbers.
constexpr Service kBaseService{kUnrecordedPort, kUnrecordedPort, 6};

Error make_block_error(const VolumeTable::Block& block, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "the volume block at byte_offset={} {}",
                    block.byte_offset, problem);
}

Status decode_columns(ByteReader& reader, std::span<Columns::value_type> columns,
                      std::size_t size) {
  for (Columns::value_type& column : columns) {
    TRAFMAT_TRY(decode_column(reader, column.first(size)));
  }
  return {};
}

// Replaces the destinations column with the addresses. Returns the last link.
LinkKey decode_links(LinkKey first_link, Columns& columns, std::span<VolumeEntry> entries) {
  std::uint32_t source = get_source(first_link);
  std::uint32_t destination = get_destination(first_link);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint32_t delta = columns[kSourceDeltas][index];
    source += delta;
    destination =
        (destination & -static_cast<std::uint32_t>(delta == 0)) + columns[kDestinations][index];
    columns[kDestinations][index] = destination;
    entries[index].link = make_link_key(source, destination);
  }
  return entries.back().link;
}

// Returns whether the keys strictly increase, and every value is in its range.
bool decode_values(const Columns& columns, std::span<VolumeEntry> entries) {
  LinkKey previous_link = ~entries.front().link;
  std::uint64_t code = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    VolumeEntry& entry = entries[index];
    const bool is_same_link = entry.link == std::exchange(previous_link, entry.link);
    code = (code & -static_cast<std::uint64_t>(is_same_link)) ^
           (std::uint64_t{columns[kProtocols][index]} << 32 | columns[kSourcePorts][index] << 16 |
            columns[kDestinationPorts][index]);
    const Service offset = Service::from_key(code);
    const Service service{
        static_cast<PortClass>(offset.destination_port + kBaseService.destination_port),
        static_cast<PortClass>(offset.source_port + kBaseService.source_port),
        static_cast<std::uint8_t>(offset.protocol ^ kBaseService.protocol)};
    entry.service_and_slice =
        service.get_key() << VolumeEntry::kSliceBits | columns[kSlices][index];
    entry.packet_count = std::uint64_t{columns[kPacketCounts][index]} + 1;
    entry.byte_count =
        std::uint64_t{columns[kHighByteCounts][index]} << 32 | columns[kLowByteCounts][index];
  }
  std::uint32_t excess_bits = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    excess_bits |= columns[kProtocols][index] >> 8 | columns[kSourcePorts][index] >> 16 |
                   columns[kDestinationPorts][index] >> 16 |
                   columns[kSlices][index] >> VolumeEntry::kSliceBits;
  }
  bool is_increasing = true;
  for (std::size_t index = 1; index < entries.size(); ++index) {
    is_increasing &= entries[index - 1].get_key() < entries[index].get_key();
  }
  return excess_bits == 0 && is_increasing;
}

bool has_address_in(std::span<const std::uint32_t> addresses, AddressPrefix prefix) {
  const std::uint32_t mask = get_prefix_mask(prefix.length);
  const std::uint32_t first_address = prefix.get_first_address();
  std::uint32_t match_count = 0;
  for (const std::uint32_t address : addresses) {
    match_count += (address & mask) == first_address ? 1 : 0;
  }
  return match_count != 0;
}

// Adds the slices of each service without a branch on the data. Returns the number of sums.
std::size_t add_slices(std::span<VolumeEntry> entries) {
  std::size_t last_index = 0;
  VolumeEntry sum = entries.front();
  sum.service_and_slice &= ~VolumeEntry::kSliceMask;
  for (VolumeEntry entry : entries.subspan(1)) {
    entry.service_and_slice &= ~VolumeEntry::kSliceMask;
    const bool is_new = entry.get_key() != sum.get_key();
    entries[last_index] = sum;
    last_index += is_new ? 1 : 0;
    const std::uint64_t mask = static_cast<std::uint64_t>(is_new) - 1;
    entry.packet_count += sum.packet_count & mask;
    entry.byte_count += sum.byte_count & mask;
    sum = entry;
  }
  entries[last_index] = sum;
  return last_index + 1;
}

}  // namespace

void VolumeEncoder::write_block() {
  Columns columns;
  const std::size_t size = entries_.size();
  LinkKey previous_link = entries_.front().link;
  std::uint64_t previous_code = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const VolumeEntry& entry = entries_[index];
    const std::uint32_t delta = get_source(entry.link) - get_source(previous_link);
    columns[kSourceDeltas][index] = delta;
    columns[kDestinations][index] =
        get_destination(entry.link) -
        (get_destination(previous_link) & -static_cast<std::uint32_t>(delta == 0));
    const Service service = Service::from_key(entry.get_service());
    const std::uint64_t code =
        Service{static_cast<PortClass>(service.destination_port - kBaseService.destination_port),
                static_cast<PortClass>(service.source_port - kBaseService.source_port),
                static_cast<std::uint8_t>(service.protocol ^ kBaseService.protocol)}
            .get_key();
    const Service change = Service::from_key(
        code ^ (previous_code & -static_cast<std::uint64_t>(entry.link == previous_link)));
    columns[kProtocols][index] = change.protocol;
    columns[kSourcePorts][index] = change.source_port;
    columns[kDestinationPorts][index] = change.destination_port;
    columns[kSlices][index] = entry.get_slice();
    columns[kPacketCounts][index] = entry.packet_count - 1;
    columns[kLowByteCounts][index] = static_cast<std::uint32_t>(entry.byte_count);
    columns[kHighByteCounts][index] = entry.byte_count >> 32;
    previous_link = entry.link;
    previous_code = code;
  }
  writer_.write_value(entries_.front().link);
  writer_.write_value(entries_.back().link);
  writer_.write_section([&] {
    writer_.write_value<std::uint16_t>(size);
    for (Columns::value_type& column : columns) {
      encode_column(column.first(size), writer_);
    }
  });
  entries_.clear();
}

SharedBytes VolumeEncoder::finish_table() && {
  if (entries_.empty()) {
    return {};
  }
  write_block();
  writer_.write_padding();
  return std::move(writer_).take_bytes();
}

Result<VolumeRun> parse_volume_table(SharedBytes bytes) {
  VolumeTable table;
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(bytes.span()));
  for (std::size_t end = 0; table.blocks.empty() || end + kStreamPadding < bytes.size();) {
    VolumeTable::Block block;
    TRAFMAT_ASSIGN(block.links.first, reader.read_value<LinkKey>());
    TRAFMAT_ASSIGN(block.links.last, reader.read_value<LinkKey>());
    TRAFMAT_ASSIGN(const ByteSpan columns, reader.read_section());
    block.byte_offset = columns.data() - bytes.data();
    block.byte_count = columns.size();
    if (block.links.first > block.links.last ||
        (!table.blocks.empty() && table.blocks.back().links.last > block.links.first)) {
      return make_block_error(block, "is out of order");
    }
    end = block.byte_offset + block.byte_count;
    table.blocks.push_back(block);
  }
  table.bytes = std::move(bytes);
  return VolumeRun{std::make_shared<const VolumeTable>(std::move(table))};
}

VolumeReader::VolumeReader(VolumeRun run, Options options)
    : run_(std::move(run)), options_(options), blocks_(run_.table->find_blocks(run_.links)) {}

Result<std::span<const VolumeEntry>> VolumeReader::read_entries() {
  for (entries_ = {}; entries_.empty() && !blocks_.empty(); blocks_ = blocks_.subspan(1)) {
    TRAFMAT_TRY(decode_block(blocks_.front()));
    filter_entries(blocks_.front());
    if (has_slices_ && !options_.keeps_slices && !entries_.empty()) {
      entries_ = entries_.first(add_slices(entries_));
    }
  }
  return std::span<const VolumeEntry>(entries_);
}

Status VolumeReader::decode_block(const VolumeTable::Block& block) {
  const VolumeTable& table = *run_.table;
  SharedBytes file_bytes;
  if (table.reader) {
    TRAFMAT_ASSIGN(file_bytes, table.reader(block.byte_offset, block.byte_count + kStreamPadding));
  }
  ByteReader reader(table.reader ? file_bytes.span().first(block.byte_count)
                                 : table.bytes.span().subspan(block.byte_offset, block.byte_count));
  TRAFMAT_ASSIGN(const std::size_t size, reader.read_value<std::uint16_t>());
  if (size == 0 || size > kMaxVolumeBlockSize) {
    return make_block_error(block, fmt::format("has entry_count={}", size));
  }
  if (size > capacity_) {
    capacity_ = size < kVolumeBlockSize ? size : kMaxVolumeBlockSize;
    storage_ = std::make_unique_for_overwrite<VolumeEntry[]>(capacity_);
  }
  const std::span entries(storage_.get(), size);
  Columns columns;
  TRAFMAT_TRY(decode_columns(reader, std::span(columns).first(kProtocols), size));
  if (decode_links(block.links.first, columns, entries) != block.links.last ||
      entries.front().link != block.links.first) {
    return make_block_error(block, "has other links than its header states");
  }
  if (options_.destinations &&
      !has_address_in(columns[kDestinations].first(size), *options_.destinations)) {
    return {};
  }
  TRAFMAT_TRY(decode_columns(reader, std::span(columns).subspan(kProtocols), size));
  if (!decode_values(columns, entries) ||
      (previous_key_ && *previous_key_ >= entries.front().get_key())) {
    return make_block_error(block, "has entries that are out of order or out of range");
  }
  previous_key_ = entries.back().get_key() | VolumeEntry::kSliceMask;
  has_slices_ = std::ranges::count(columns[kSlices].first(size), 0U) != std::ssize(entries);
  entries_ = entries;
  return reader.expect_end();
}

void VolumeReader::filter_entries(const VolumeTable::Block& block) {
  if (block.links.first < run_.links.first || block.links.last > run_.links.last) {
    const auto begin = std::ranges::lower_bound(entries_, run_.links.first, {}, &VolumeEntry::link);
    entries_ = {begin, std::ranges::upper_bound(entries_, run_.links.last, {}, &VolumeEntry::link)};
  }
  const auto keep_entries = [&](auto predicate) {
    std::size_t size = 0;
    for (const VolumeEntry entry : entries_) {
      entries_[size] = entry;
      size += predicate(entry) ? 1 : 0;
    }
    entries_ = entries_.first(size);
  };
  if (const unsigned mask = run_.slice_mask; mask != VolumeRun::kAllSlices) {
    keep_entries([mask](const VolumeEntry& entry) { return (mask >> entry.get_slice() & 1) != 0; });
  }
  if (const TileSet* const tiles = run_.tiles.get()) {
    keep_entries([tiles](const VolumeEntry& entry) { return (*tiles)[get_tile(entry.link)]; });
  }
}

}  // namespace trafmat
