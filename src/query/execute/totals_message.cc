#include "query/execute/totals_message.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "common/check.h"
#include "common/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/execute/totals_message.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using NarrowTag = hn::Rebind<std::uint8_t, WordTag>;

constexpr std::uint32_t kUnitTotals = NarrowEntry::encode_entry(0, {1, 1});

// Writes the unit entries and then the other narrow ones, and overwrites up to kLinkPadding more
// bytes. Returns the number of unit entries.
std::size_t write_narrow_entries(std::span<const std::uint32_t> entries, std::uint8_t* output) {
  const WordTag d;
  std::array<std::uint32_t, kMaxBlockEntryCount + kLinkPadding> units;
  std::array<std::uint32_t, kMaxBlockEntryCount + kLinkPadding> others;
  std::uint32_t* units_end = units.data();
  std::uint32_t* others_end = others.data();
  visit_vectors(entries.size(), [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words entry = hn::LoadU(d, &entries[index]);
    const WordMask is_unit =
        hn::Eq(hn::And(entry, hn::Set(d, NarrowEntry::kTotalsMask)), hn::Set(d, kUnitTotals));
    append_selected(entry, hn::And(is_unit, in_range), units_end);
    append_selected(entry, hn::AndNot(is_unit, in_range), others_end);
  });
  const std::size_t unit_count = units_end - units.data();
  for (std::size_t plane = 0; plane < kUnitEntryBytes; ++plane, output += unit_count) {
    for (std::size_t index = 0; index < unit_count; index += hn::Lanes(d)) {
      const Words digits =
          hn::ShiftRightSame(hn::LoadU(d, &units[index]), NarrowEntry::kTotalsBits + (8 * plane));
      hn::StoreU(hn::TruncateTo(NarrowTag(), digits), NarrowTag(), output + index);
    }
  }
  std::memcpy(output, others.data(), (others_end - others.data()) * sizeof(others[0]));
  return unit_count;
}

// Accesses up to kLinkPadding more elements of both arrays.
void read_unit_entries(const std::uint8_t* planes, std::size_t unit_count, std::uint32_t* entries) {
  const WordTag d;
  for (std::size_t index = 0; index < unit_count; index += hn::Lanes(d)) {
    Words remainders = hn::Zero(d);
    for (std::size_t plane = kUnitEntryBytes; plane-- > 0;) {
      const auto digits = hn::LoadU(NarrowTag(), planes + (plane * unit_count) + index);
      remainders = hn::Or(hn::ShiftLeft<8>(remainders), hn::PromoteTo(d, digits));
    }
    hn::StoreU(hn::Or(hn::ShiftLeft<NarrowEntry::kTotalsBits>(remainders), hn::Set(d, kUnitTotals)),
               d, entries + index);
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(write_narrow_entries);
HWY_EXPORT(read_unit_entries);

// A reducer that gets few entries needs no larger buffer.
constexpr std::size_t kFirstMessageBytes = std::size_t{1} << 14;

// The bytes after a payload let the vector code overrun it.
static_assert(sizeof(TotalsBlockHeader) + sizeof(TotalsTrailer) >= kLinkPadding);

}  // namespace

void TotalsMessageWriter::add_block(std::uint32_t partition,
                                    std::span<const NarrowEntry::Word> narrow,
                                    std::span<const WideEntry::Word> wide) {
  TRAFMAT_CHECK(std::max(narrow.size(), wide.size()) <= kMaxBlockEntryCount);
  const std::size_t max_bytes = sizeof(TotalsBlockHeader) + narrow.size_bytes() + wide.size_bytes();
  if (get_message_bytes() + max_bytes > buffer_.size()) {
    finish_message();
    buffer_ = ByteBuffer(messages_.empty() ? kFirstMessageBytes
                                           : std::max(kFirstMessageBytes, max_message_bytes_));
  }
  std::uint8_t* const payload = buffer_.data() + payload_bytes_;
  const std::size_t unit_count = HWY_DYNAMIC_DISPATCH(write_narrow_entries)(narrow, payload);
  const TotalsBlockHeader& header =
      headers_.emplace_back(partition, unit_count, narrow.size() - unit_count, wide.size());
  std::ranges::copy(std::as_bytes(wide), reinterpret_cast<std::byte*>(payload) +
                                             header.get_payload_bytes() - wide.size_bytes());
  payload_bytes_ += header.get_payload_bytes();
}

TotalsMessages TotalsMessageWriter::finish_messages() && {
  finish_message();
  return std::move(messages_);
}

std::size_t TotalsMessageWriter::get_message_bytes() const {
  return payload_bytes_ + std::span(headers_).size_bytes() + sizeof(TotalsTrailer);
}

void TotalsMessageWriter::finish_message() {
  if (headers_.empty()) {
    return;
  }
  const std::size_t capacity = buffer_.size();
  buffer_.truncate(get_message_bytes());
  std::memcpy(buffer_.data() + payload_bytes_, headers_.data(), std::span(headers_).size_bytes());
  store_unaligned(buffer_.data() + buffer_.size() - sizeof(TotalsTrailer),
                  TotalsTrailer{static_cast<std::uint32_t>(headers_.size())});
  // Messages are charged by their size, so they must not retain much more.
  messages_.push_back(buffer_.size() < capacity - (capacity / 8)
                          ? SharedBytes::copy_from(buffer_.span())
                          : std::move(buffer_).share());
  headers_.clear();
  payload_bytes_ = 0;
}

Status TotalsIndex::add_message(ByteSpan message) {
  const auto make_format_error = [&](std::string_view field_name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a totals message of byte_count={} has an invalid {}", message.size(),
                      field_name);
  };
  if (message.size() < sizeof(TotalsTrailer)) {
    return make_format_error("trailer");
  }
  const auto trailer = load_unaligned<TotalsTrailer>(message.last(sizeof(TotalsTrailer)).data());
  const std::size_t table_bytes = trailer.block_count * sizeof(TotalsBlockHeader) + sizeof(trailer);
  if (trailer.version != kTotalsFormatVersion || table_bytes > message.size()) {
    return make_format_error("trailer");
  }
  ByteSpan payloads = message.first(message.size() - table_bytes);
  const std::uint8_t* const headers = message.last(table_bytes).data();
  for (std::size_t index = 0; index < trailer.block_count; ++index) {
    const auto header =
        load_unaligned<TotalsBlockHeader>(headers + (index * sizeof(TotalsBlockHeader)));
    if (header.partition >= partitions_.size() || header.get_payload_bytes() > payloads.size()) {
      return make_format_error("block header");
    }
    Partition& partition = partitions_[header.partition];
    partition.blocks.push_back({payloads.data(), header});
    partition.narrow_count += header.unit_count + header.narrow_count;
    partition.wide_count += header.wide_count;
    payloads = payloads.subspan(header.get_payload_bytes());
  }
  return payloads.empty() ? Status{} : make_format_error("size");
}

TotalsPartition TotalsIndex::load_partition(std::uint32_t partition, Buffer& buffer) const {
  constexpr std::size_t kPrefetchDistance = 3;
  const auto& [blocks, narrow_count, wide_count] = partitions_[partition];
  if (const std::size_t byte_count = (narrow_count + kLinkPadding) * sizeof(NarrowEntry::Word);
      buffer.narrow.size() < byte_count) {
    buffer.narrow = ByteBuffer(byte_count + (byte_count / 8));
  }
  buffer.wide.resize(wide_count);
  auto* const entries = reinterpret_cast<NarrowEntry::Word*>(buffer.narrow.data());
  NarrowEntry::Word* narrow = entries;
  WideEntry::Word* wide = buffer.wide.data();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index + kPrefetchDistance < blocks.size()) {
      const Block& later = blocks[index + kPrefetchDistance];
      prefetch_bytes({later.payload, later.header.get_payload_bytes()});
    }
    auto [payload, header] = blocks[index];
    const auto copy_entries = [&payload]<typename Word>(std::size_t count, Word*& output) {
      std::copy_n(payload, count * sizeof(Word), reinterpret_cast<std::uint8_t*>(output));
      payload += count * sizeof(Word);
      output += count;
    };
    HWY_DYNAMIC_DISPATCH(read_unit_entries)(payload, header.unit_count, narrow);
    payload += header.unit_count * kUnitEntryBytes;
    narrow += header.unit_count;
    copy_entries(header.narrow_count, narrow);
    copy_entries(header.wide_count, wide);
  }
  return {partition << kHashRemainderBits, {entries, narrow_count}, buffer.wide};
}

}  // namespace trafmat
#endif
