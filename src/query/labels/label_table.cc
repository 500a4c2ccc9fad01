#include "query/labels/label_table.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "anonymize/crypto_pan.h"
#include "protocol/labels.pb.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::uint32_t kIsMixed = 1U << 31;
constexpr std::uint64_t kAddressCount = std::uint64_t{1} << 32;
// At most 16 MiB of buckets, in which a routing table has few intervals each.
constexpr int kMinBucketBits = 12;
constexpr int kMaxBucketBits = 22;

int get_bucket_bits(std::size_t interval_count) {
  return std::clamp<int>(std::bit_width(interval_count) + 2, kMinBucketBits, kMaxBucketBits);
}

void anonymize_prefixes(std::vector<LabeledPrefix>& prefixes, const CryptoPan& crypto_pan) {
  std::vector<std::uint32_t> addresses(prefixes.size());
  std::ranges::transform(prefixes, addresses.begin(),
                         [](const LabeledPrefix& entry) { return entry.prefix.address; });
  crypto_pan.anonymize_addresses(addresses);
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    AddressPrefix& prefix = prefixes[index].prefix;
    prefix.address = addresses[index] & get_prefix_mask(prefix.length);
  }
  std::ranges::sort(prefixes, {}, &LabeledPrefix::prefix);
}

}  // namespace

LabelTable LabelTable::create(LabelFile file, const CryptoPan* crypto_pan) {
  if (crypto_pan != nullptr) {
    anonymize_prefixes(file.prefixes, *crypto_pan);
  }
  LabelTable table;
  table.labels_ = std::move(file.labels);
  const auto unmatched = static_cast<std::uint32_t>(
      std::ranges::lower_bound(table.labels_, kUnmatchedLabel) - table.labels_.begin());
  // The prefixes that contain the current address, longest last.
  std::vector<LabeledPrefix> open_prefixes = {{{0, 0}, unmatched}};
  const auto close_prefixes_before = [&](std::uint64_t address) {
    while (open_prefixes.size() > 1 && open_prefixes.back().prefix.get_last_address() < address) {
      const std::uint64_t end = std::uint64_t{open_prefixes.back().prefix.get_last_address()} + 1;
      open_prefixes.pop_back();
      table.append_interval(end, open_prefixes.back().label);
    }
  };
  table.intervals_.reserve((2 * file.prefixes.size()) + 1);
  table.append_interval(0, unmatched);
  for (const LabeledPrefix& entry : file.prefixes) {
    close_prefixes_before(entry.prefix.address);
    open_prefixes.push_back(entry);
    table.append_interval(entry.prefix.address, entry.label);
  }
  close_prefixes_before(kAddressCount);
  file = {};
  table.build_index();
  return table;
}

void LabelTable::append_interval(std::uint64_t first_address, std::uint32_t label) {
  if (!intervals_.empty() && intervals_.back().first_address == first_address) {
    intervals_.pop_back();
  }
  if (first_address < kAddressCount && (intervals_.empty() || intervals_.back().label != label)) {
    intervals_.push_back({static_cast<std::uint32_t>(first_address), label});
  }
}

void LabelTable::build_index() {
  intervals_.shrink_to_fit();
  const int bucket_bits = get_bucket_bits(intervals_.size());
  bucket_shift_ = 32 - bucket_bits;
  buckets_.resize(std::size_t{1} << bucket_bits);
  std::uint32_t first = 0;
  for (std::uint64_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    const auto advance_to = [&](std::uint32_t index, std::uint64_t address) {
      while (index + 1 < intervals_.size() && intervals_[index + 1].first_address <= address) {
        ++index;
      }
      return index;
    };
    first = advance_to(first, bucket << bucket_shift_);
    const std::uint32_t last = advance_to(first, ((bucket + 1) << bucket_shift_) - 1);
    if (first == last) {
      buckets_[bucket] = intervals_[first].label;
    } else {
      buckets_[bucket] = kIsMixed | static_cast<std::uint32_t>(searches_.size());
      searches_.push_back({first, last - first + 1});
    }
  }
  searches_.shrink_to_fit();
  memory_bytes_ = (intervals_.size() * sizeof(Interval)) +
                  (buckets_.size() * sizeof(std::uint32_t)) + (searches_.size() * sizeof(Search));
  for (const std::string& label : labels_) {
    memory_bytes_ += sizeof(std::string) + label.size();
  }
}

// Each pass has independent loads, so that their cache misses overlap.
void LabelTable::find_labels(std::span<const std::uint32_t> addresses,
                             std::uint32_t* labels) const {
  constexpr std::size_t kBlockSize = 256;
  std::array<std::uint32_t, kBlockSize> positions{};
  std::array<Search, kBlockSize> searches{};
  for (std::size_t begin = 0; begin < addresses.size(); begin += kBlockSize) {
    const std::size_t end = std::min(addresses.size(), begin + kBlockSize);
    for (std::size_t index = begin; index < end; ++index) {
      labels[index] = buckets_[addresses[index] >> bucket_shift_];
    }
    std::size_t mixed_count = 0;
    for (std::size_t index = begin; index < end; ++index) {
      positions[mixed_count] = static_cast<std::uint32_t>(index - begin);
      mixed_count += labels[index] >> 31;
    }
    for (std::size_t index = 0; index < mixed_count; ++index) {
      searches[index] = searches_[labels[begin + positions[index]] & ~kIsMixed];
      __builtin_prefetch(&intervals_[searches[index].first_interval]);
    }
    for (std::size_t index = 0; index < mixed_count; ++index) {
      const std::uint32_t address = addresses[begin + positions[index]];
      const Interval* interval = &intervals_[searches[index].first_interval];
      for (std::uint32_t count = searches[index].interval_count; count > 1; count -= count / 2) {
        interval += interval[count / 2].first_address <= address ? count / 2 : 0;
      }
      labels[begin + positions[index]] = interval->label;
    }
  }
}

std::string LabelTable::serialize() const {
  wire::LabelTable message;
  message.set_format_version(kFormatVersion);
  message.mutable_labels()->Add(labels_.begin(), labels_.end());
  message.mutable_address_increments()->Reserve(static_cast<int>(intervals_.size()));
  message.mutable_interval_labels()->Reserve(static_cast<int>(intervals_.size()));
  std::uint32_t previous_address = 0;
  for (const auto& [first_address, label] : intervals_) {
    message.add_address_increments(first_address - std::exchange(previous_address, first_address));
    message.add_interval_labels(label);
  }
  return message.SerializeAsString();
}

std::size_t LabelTable::estimate_parse_bytes(ByteSpan bytes) {
  const auto* data = reinterpret_cast<const std::uint8_t*>(bytes.data());
  google::protobuf::io::CodedInputStream input(data, static_cast<int>(bytes.size()));
  std::size_t label_bytes = 0;
  std::size_t interval_count = 0;
  // Each field is a varint, which all but format_version follow with that many bytes.
  std::uint32_t tag = 0;
  int size = 0;
  while ((tag = input.ReadTag()) != 0 && input.ReadVarintSizeAsInt(&size)) {
    const auto field = static_cast<int>(tag >> 3);
    const std::uint8_t* value = data + input.CurrentPosition();
    if (field == wire::LabelTable::kFormatVersionFieldNumber || !input.Skip(size)) {
      continue;
    }
    if (field == wire::LabelTable::kLabelsFieldNumber) {
      label_bytes += (2 * sizeof(std::string)) + size;
    } else if (field == wire::LabelTable::kIntervalLabelsFieldNumber) {
      // Only the last byte of a varint is below 128.
      interval_count += std::count_if(value, value + size, [](auto byte) { return byte < 128; });
    }
  }
  // The intervals are in both the message and the table.
  return bytes.size() + label_bytes + (2 * interval_count * sizeof(Interval)) +
         (sizeof(std::uint32_t) << get_bucket_bits(interval_count));
}

Result<LabelTable> LabelTable::parse(ByteSpan bytes) {
  wire::LabelTable message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "not a label table with format_version={}",
                      kFormatVersion);
  }
  const Error malformed{ErrorCode::kCorrupt, "the intervals of a label table are malformed"};
  if (message.interval_labels().empty() ||
      message.interval_labels_size() != message.address_increments_size()) {
    return malformed;
  }
  LabelTable table;
  table.labels_.assign(std::make_move_iterator(message.mutable_labels()->begin()),
                       std::make_move_iterator(message.mutable_labels()->end()));
  table.intervals_.reserve(message.interval_labels_size());
  std::uint64_t address = 0;
  for (int index = 0; index < message.interval_labels_size(); ++index) {
    address += message.address_increments(index);
    if ((index == 0) != (message.address_increments(index) == 0) || address >= kAddressCount ||
        message.interval_labels(index) >= std::min(table.labels_.size(), kMaxLabelCount)) {
      return malformed;
    }
    table.intervals_.push_back(
        {static_cast<std::uint32_t>(address), message.interval_labels(index)});
  }
  message = {};
  table.build_index();
  return table;
}

}  // namespace trafmat
