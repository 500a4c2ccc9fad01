#include "storage/files/part_file.h"

#include <algorithm>
#include <utility>

#include "protocol/storage.pb.h"
#include "storage/files/segment_format.h"

namespace trafmat {
namespace {

wire::StoredPart encode_part(const PartInfo& info) {
  wire::StoredPart message;
  message.set_feed(info.id.feed);
  message.set_valid_begin(info.id.valid_begin);
  message.set_attempt(info.id.attempt);
  message.set_index(info.id.index);
  message.set_valid_count(info.valid_end - info.id.valid_begin);
  message.set_byte_count(info.byte_count);
  message.set_is_parity(info.is_parity);
  message.set_is_relocated(info.is_relocated);
  return message;
}

PartInfo decode_part(const wire::StoredPart& message) {
  return {.id = {message.feed(), message.valid_begin(), message.attempt(), message.index()},
          .valid_end = message.valid_begin() + message.valid_count(),
          .byte_count = message.byte_count(),
          .is_parity = message.is_parity(),
          .is_relocated = message.is_relocated()};
}

// Both ranges number the records. Reads select by valid offset, which is not urgent.
RecordMetadata make_metadata(std::uint64_t record) {
  return {.sequences = {record, record + 1}, .valid = {record, record + 1}};
}

Task<Result<std::vector<LogRecord>>> read_range(SegmentStore& store, SegmentId file,
                                                OffsetRange records, bool with_payload) {
  return store.read_records(file, {.key = SegmentReadRequest::Key::kValidOffset,
                                   .range = records,
                                   .max_bytes = SIZE_MAX,
                                   .with_payload = with_payload});
}

// Adds the parts in `records` to `parts`, bisecting the range to skip corrupt records.
Task<Status> scan_records(SegmentStore& store, SegmentId file, OffsetRange records,
                          std::vector<LocatedPart>& parts) {
  std::vector<OffsetRange> ranges{records};
  while (!ranges.empty()) {
    const OffsetRange range = ranges.back();
    ranges.pop_back();
    const auto result = co_await read_range(store, file, range, /*with_payload=*/false);
    if (result.ok()) {
      for (const auto& [metadata, payload, ledger] : *result) {
        wire::StoredPart message;
        if (!metadata.checkpoint.empty() && message.ParseFromString(metadata.checkpoint)) {
          parts.push_back({decode_part(message),
                           {static_cast<PartFileNumber>(file.index),
                            static_cast<std::uint32_t>(metadata.sequences.begin)}});
        }
      }
    } else if (result.error().code != ErrorCode::kCorrupt) {
      co_return result.error();
    } else if (range.size() > 1) {
      const std::uint64_t middle = range.begin + range.size() / 2;
      ranges.insert(ranges.end(), {{middle, range.end}, {range.begin, middle}});
    }
  }
  co_return Status{};
}

}  // namespace

LogRecord make_part_record(const PartInfo& info, SharedBytes bytes, std::uint32_t record) {
  LogRecord result{make_metadata(record), std::move(bytes)};
  result.metadata.checkpoint = encode_part(info).SerializeAsString();
  return result;
}

void close_part_file(SegmentStore& store, PartFileNumber file, std::span<const PartInfo> parts) {
  wire::PartDirectory directory;
  for (const PartInfo& part : parts) {
    *directory.add_parts() = encode_part(part);
  }
  const LogRecord record{make_metadata(parts.size()),
                         SharedBytes::from_string(directory.SerializeAsString())};
  store.append_records(make_part_file_id(file), {record}, /*use_reserve=*/true,
                       [](const Status&) {});
  store.close_segment(make_part_file_id(file));
}

std::vector<PartExtent> summarize_part_directory(const LogRecord& last_record) {
  wire::PartDirectory directory;
  if (!last_record.metadata.checkpoint.empty() ||
      !directory.ParseFromArray(last_record.payload.data(),
                                static_cast<int>(last_record.payload.size()))) {
    return {};
  }
  std::map<FeedId, PartExtent> extents_by_feed;
  for (const wire::StoredPart& message : directory.parts()) {
    const PartInfo part = decode_part(message);
    PartExtent& extent =
        extents_by_feed.try_emplace(part.id.feed, PartExtent{part.id.feed, 0, 0, {UINT64_MAX, 0}})
            .first->second;
    extent.valid = {std::min(extent.valid.begin, part.id.valid_begin),
                    std::max(extent.valid.end, part.valid_end)};
    ++extent.part_count;
    extent.byte_count += part.byte_count;
  }
  std::vector<PartExtent> extents;
  extents.reserve(extents_by_feed.size());
  for (const auto& [feed, extent] : extents_by_feed) {
    extents.push_back(extent);
  }
  return extents;
}

Task<Result<PartFileContents>> load_part_file(SegmentStore& store, SegmentInfo file) {
  const auto number = static_cast<PartFileNumber>(file.id.index);
  PartFileContents contents{.is_damaged = file.is_damaged};
  std::vector<LocatedPart>& parts = contents.parts;
  if (file.sequences.empty()) {
    co_return contents;
  }
  if (file.is_closed) {
    co_await store.restore_index(file.id);
  }
  const bool has_directory = file.last_record.checkpoint.empty();
  if (has_directory) {
    store.close_segment(file.id);
    const auto last = static_cast<std::uint32_t>(file.last_record.sequences.begin);
    const auto payloads = co_await read_part_records(store, {number, last}, 1);
    if (!payloads && payloads.error().code != ErrorCode::kCorrupt) {
      co_return payloads.error();
    }
    wire::PartDirectory directory;
    if (payloads.ok() && directory.ParseFromArray(payloads->front().data(),
                                                  static_cast<int>(payloads->front().size()))) {
      for (const wire::StoredPart& part : directory.parts()) {
        parts.push_back({decode_part(part), {number, static_cast<std::uint32_t>(parts.size())}});
      }
      co_return contents;
    }
  }
  TRAFMAT_CO_TRY(co_await scan_records(store, file.id, file.sequences, parts));
  contents.is_damaged |= has_directory || parts.size() != file.sequences.end;
  if (!contents.is_damaged) {
    std::vector<PartInfo> infos(parts.size());
    std::ranges::transform(parts, infos.begin(), &LocatedPart::info);
    close_part_file(store, number, infos);
  }
  co_return contents;
}

Task<Status> verify_part_file(SegmentStore& store, SegmentId file) {
  const std::optional<SegmentInfo> info = store.find_segment(file);
  const SegmentReadRequest request{.key = SegmentReadRequest::Key::kValidOffset,
                                   .range = info ? info->last_record.valid : OffsetRange{},
                                   .with_payload = info && info->is_closed,
                                   .verifies_file = true};
  TRAFMAT_CO_TRY(co_await store.read_records(file, request));
  co_return Status{};
}

Task<Result<std::vector<SharedBytes>>> read_part_records(SegmentStore& store, PartPosition first,
                                                         std::uint32_t count) {
  const SegmentId file = make_part_file_id(first.file);
  TRAFMAT_CO_ASSIGN(std::vector<LogRecord> records,
                    co_await read_range(store, file, {first.record, first.record + count},
                                        /*with_payload=*/true));
  if (records.size() != count) {
    co_return make_error(ErrorCode::kCorrupt, "{} lacks record={}", format_segment_name(file),
                         first.record + records.size());
  }
  std::vector<SharedBytes> parts(count);
  std::ranges::transform(records, parts.begin(), &LogRecord::payload);
  co_return parts;
}

PartFloors read_part_floors(const SegmentStore& store) {
  PartFloors floors;
  for (const SegmentInfo& file : store.list_part_files()) {
    wire::PartFloors message;
    if (file.id == make_floor_file_id(file.id.index) && message.ParseFromString(file.header)) {
      for (const auto& [feed, floor] : message.valid_floors()) {
        floors[feed] = std::max(floors[feed], floor);
      }
    }
  }
  return floors;
}

std::string encode_part_floors(const PartFloors& floors) {
  wire::PartFloors message;
  message.mutable_valid_floors()->insert(floors.begin(), floors.end());
  return message.SerializeAsString();
}

}  // namespace trafmat
