#include "block/volume/volume_codec.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <ranges>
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

// A service is stored as a code in which TCP, kHighPort, kNoPort and the well-known ports are small
// numbers: each port plus 3, modulo 2^16, and the protocol XOR 6.
constexpr std::uint64_t kPortSignBits = 0x8000'8000;
constexpr std::uint64_t kProtocolMask = std::uint64_t{6} << 32;

// Adds `addends` to both ports, without a carry out of either.
constexpr std::uint64_t add_to_ports(std::uint64_t key, std::uint64_t addends) {
  return ((key & ~kPortSignBits) + (addends & ~kPortSignBits)) ^ ((key ^ addends) & kPortSignBits);
}
constexpr std::uint64_t encode_service(ServiceKey key) {
  return add_to_ports(key, 0x0003'0003) ^ kProtocolMask;
}
constexpr ServiceKey decode_service(std::uint64_t code) {
  return add_to_ports(code, 0xFFFD'FFFD) ^ kProtocolMask;
}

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

// The entries of a block whose links pass the filters.
struct SelectedLinks {
  std::array<LinkKey, kMaxVolumeBlockSize> links;
  std::array<std::uint16_t, kMaxVolumeBlockSize> indexes;
  std::size_t size = 0;

  template <typename Predicate>
  void keep_links(Predicate predicate) {
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < size; ++index) {
      const LinkKey link = links[kept_count] = links[index];
      indexes[kept_count] = indexes[index];
      kept_count += static_cast<std::size_t>(predicate(link));
    }
    size = kept_count;
  }
};

// Selects the links with a destination in `prefix`. Returns whether all links are in order, and
// span exactly `range`.
bool decode_links(const Columns& columns, std::size_t size, KeyRange range, AddressPrefix prefix,
                  SelectedLinks& selected) {
  const std::uint32_t mask = get_prefix_mask(prefix.length);
  const std::uint32_t first_address = prefix.get_first_address();
  std::uint64_t source = get_source(range.first);
  std::uint64_t destination = get_destination(range.first);
  std::uint64_t carries = 0;
  std::size_t count = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint32_t delta = columns[kSourceDeltas][index];
    source += delta;
    destination =
        (destination & -static_cast<std::uint64_t>(delta == 0)) + columns[kDestinations][index];
    carries |= destination;
    selected.links[count] = source << 32 | destination;
    selected.indexes[count] = index;
    count += static_cast<std::size_t>((destination & mask) == first_address);
  }
  selected.size = count;
  return (carries | source) >> 32 == 0 && (source << 32 | destination) == range.last &&
         (columns[kSourceDeltas][0] | columns[kDestinations][0]) == 0;
}

bool has_values_in_range(const Columns& columns, std::size_t size) {
  std::uint32_t excess_bits = 0;
  for (std::size_t index = 0; index < size; ++index) {
    excess_bits |= columns[kProtocols][index] >> 8 |
                   (columns[kSourcePorts][index] | columns[kDestinationPorts][index]) >> 16 |
                   columns[kSlices][index] >> VolumeEntry::kSliceBits;
  }
  return excess_bits == 0;
}

// Decodes the selected entries, without a branch on the data.
// Omits the slices outside `slice_mask`, and adds those that differ only outside `tag_mask`.
// Returns nullopt unless the keys of each link strictly increase.
std::optional<std::span<VolumeEntry>> decode_values(const Columns& columns,
                                                    const SelectedLinks& selected,
                                                    std::uint64_t slice_mask,
                                                    std::uint64_t tag_mask, VolumeEntry* output) {
  const auto make_mask = [](bool condition) { return -static_cast<std::uint64_t>(condition); };
  VolumeEntry* sum = output;
  LinkKey previous_link = ~selected.links[0];
  std::uint64_t previous_tag = 0;
  std::uint64_t code = 0;
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t disorder = 0;
  for (std::size_t position = 0; position < selected.size; ++position) {
    const std::size_t index = selected.indexes[position];
    const LinkKey link = selected.links[position];
    const std::uint64_t same_link = make_mask(link == previous_link);
    code = (code & same_link) ^
           (std::uint64_t{columns[kProtocols][index]} << 32 | columns[kSourcePorts][index] << 16 |
            columns[kDestinationPorts][index]);
    const std::uint32_t slice = columns[kSlices][index];
    const std::uint64_t tag = decode_service(code) << VolumeEntry::kSliceBits | slice;
    disorder |= same_link & make_mask(tag <= previous_tag);
    const std::uint64_t same_key = same_link & make_mask(((tag ^ previous_tag) & tag_mask) == 0);
    sum += ~same_key & static_cast<std::uint64_t>(packet_count != 0);
    const std::uint64_t is_kept = -(slice_mask >> slice & 1);
    packet_count =
        (packet_count & same_key) + ((std::uint64_t{columns[kPacketCounts][index]} + 1) & is_kept);
    byte_count = (byte_count & same_key) + ((std::uint64_t{columns[kHighByteCounts][index]} << 32 |
                                             columns[kLowByteCounts][index]) &
                                            is_kept);
    *sum = {link, tag & tag_mask, packet_count, byte_count};
    previous_link = link;
    previous_tag = tag;
  }
  if (disorder != 0) {
    return std::nullopt;
  }
  return std::span(output, sum + (packet_count != 0 ? 1 : 0));
}

// As decode_values(), but faster, if all entries are selected and in slice 0.
std::optional<std::span<VolumeEntry>> decode_all_values(const Columns& columns,
                                                        const SelectedLinks& selected,
                                                        VolumeEntry* __restrict output) {
  const std::size_t size = selected.size;
  LinkKey previous_link = ~selected.links[0];
  ServiceKey previous_service = 0;
  std::uint64_t code = 0;
  std::uint64_t disorder = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const LinkKey link = selected.links[index];
    const std::uint64_t same_link = -static_cast<std::uint64_t>(link == previous_link);
    code = (code & same_link) ^
           (std::uint64_t{columns[kProtocols][index]} << 32 | columns[kSourcePorts][index] << 16 |
            columns[kDestinationPorts][index]);
    const ServiceKey service = decode_service(code);
    disorder |= same_link & (service - previous_service - 1);
    output[index] = {
        link, service << VolumeEntry::kSliceBits, std::uint64_t{columns[kPacketCounts][index]} + 1,
        std::uint64_t{columns[kHighByteCounts][index]} << 32 | columns[kLowByteCounts][index]};
    previous_link = link;
    previous_service = service;
  }
  return disorder >> 63 == 0 ? std::optional(std::span(output, size)) : std::nullopt;
}

// `reader` is at the columns of a block in which all `size` entries have `link`.
Result<VolumeRange> decode_key_range(ByteReader reader, std::size_t size, LinkKey link) {
  Columns columns;
  TRAFMAT_TRY(decode_columns(reader, std::span(columns).first(kSlices), size));
  const auto decode_key = [&](std::size_t count) {
    const auto combine_changes = [&](ColumnIndex column) -> std::uint64_t {
      return std::reduce(columns[column].data(), columns[column].data() + count, 0U,
                         std::bit_xor());
    };
    return make_volume_key(link, decode_service(combine_changes(kProtocols) << 32 |
                                                combine_changes(kSourcePorts) << 16 |
                                                combine_changes(kDestinationPorts)));
  };
  return VolumeRange{decode_key(1), decode_key(size)};
}

}  // namespace

void VolumeEncoder::append_entries(std::span<const VolumeEntry> entries) {
  while (!entries.empty()) {
    const std::size_t count =
        std::min(entries.size(), kVolumeBlockSize - std::min(entries_.size(), kVolumeBlockSize));
    entries_.insert(entries_.end(), entries.data(), entries.data() + count);
    entries = entries.subspan(count);
    if (!entries.empty()) {
      append_entry(entries.front());
      entries = entries.subspan(1);
    }
  }
}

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
    const std::uint64_t code = encode_service(entry.get_service());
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
      TRAFMAT_ASSIGN(block.keys, decode_key_range(column_reader, size, links.first));
      if (block.keys.first > block.keys.last || decoded_key >= block.keys.first) {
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
  SharedBytes file_bytes;
  if (table.reader) {
    TRAFMAT_ASSIGN(file_bytes, table.reader(block.byte_offset, block.byte_count + kStreamPadding));
  }
  ByteReader reader(table.reader ? file_bytes.span().first(block.byte_count)
                                 : table.bytes.span().subspan(block.byte_offset, block.byte_count));
  TRAFMAT_ASSIGN(const std::size_t size, reader.read_value<std::uint16_t>());
  if (size > capacity_) {
    capacity_ = size < kVolumeBlockSize ? size : kMaxVolumeBlockSize;
    storage_ = std::make_unique_for_overwrite<VolumeEntry[]>(capacity_);
  }
  Columns columns;
  SelectedLinks selected;
  TRAFMAT_TRY(decode_columns(reader, std::span(columns).first(kProtocols), size));
  const KeyRange links = block.keys.get_links();
  if (!decode_links(columns, size, links, options_.destinations, selected)) {
    return make_block_error(block, "has other links than its header states");
  }
  if (const KeyRange range = run_.keys.get_links();
      links.first < range.first || links.last > range.last) {
    selected.keep_links(
        [range](LinkKey link) { return range.first <= link && link <= range.last; });
  }
  if (const TileSet* const tiles = run_.tiles.get()) {
    selected.keep_links([tiles](LinkKey link) { return (*tiles)[get_tile(link)]; });
  }
  if (selected.size == 0) {
    return {};
  }
  TRAFMAT_TRY(decode_columns(reader, std::span(columns).subspan(kProtocols), size));
  const std::uint64_t tag_mask = options_.keeps_slices ? UINT64_MAX : ~VolumeEntry::kSliceMask;
  std::optional<std::span<VolumeEntry>> entries;
  if (has_values_in_range(columns, size)) {
    const std::uint32_t* const slices = columns[kSlices].data();
    const bool is_plain = selected.size == size && (run_.slice_mask & 1) != 0 &&
                          std::reduce(slices, slices + size, 0U, std::bit_or()) == 0;
    entries = is_plain
                  ? decode_all_values(columns, selected, storage_.get())
                  : decode_values(columns, selected, run_.slice_mask, tag_mask, storage_.get());
  }
  if (!entries || (!entries->empty() && previous_key_ >= entries->front().get_key())) {
    return make_block_error(block, "has entries that are out of order or out of range");
  }
  entries_ = *entries;
  if (!entries_.empty()) {
    previous_key_ = entries_.back().get_key() | VolumeEntry::kSliceMask;
  }
  if (block.keys.first < run_.keys.first || block.keys.last > run_.keys.last) {
    const auto get_key = &VolumeEntry::get_volume_key;
    entries_ = {std::ranges::lower_bound(entries_, run_.keys.first, {}, get_key),
                std::ranges::upper_bound(entries_, run_.keys.last, {}, get_key)};
  }
  return reader.expect_end();
}

}  // namespace trafmat
