#include "capture/files/hdrx_record.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::uint8_t kMaxFlags = HdrxRecord::kLacksPorts | HdrxRecord::kLacksService;

bool is_well_formed(const HdrxRecord& record) {
  return record.version == HdrxRecord::kVersion && record.flags <= kMaxFlags &&
         record.length <= kMaxPacketLength && (record.length != 0 || record.header.status != 0);
}

}  // namespace

HdrxRecord HdrxRecord::from_packet(PacketHeader header, PacketDetails details) {
  const Service service = details.service;
  HdrxRecord record{.header = header, .protocol = service.protocol, .length = details.length};
  if (service.source_port == kUnrecordedPort || service.source_port == kNoPort) {
    record.flags = service.source_port == kNoPort ? kLacksPorts : kLacksService;
  } else {
    record.source_port = service.source_port;
    record.destination_port = service.destination_port;
  }
  return record;
}

std::size_t parse_hdrx_records(std::span<const HdrxRecord> records, PacketHeader* headers,
                               PacketDetails* details) {
  std::size_t count = 0;
  for (; count < records.size() && is_well_formed(records[count]); ++count) {
    const HdrxRecord& record = records[count];
    headers[count] = record.header;
    details[count] = {record.length, Service::from_ports(record.protocol, record.source_port,
                                                         record.destination_port)};
    if (record.flags != 0) {
      details[count].service = record.flags == HdrxRecord::kLacksPorts
                                   ? Service::without_ports(record.protocol)
                                   : Service{};
    }
  }
  return count;
}

Error make_hdrx_error(const HdrxRecord& record, std::uint64_t index) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the .hdrx record at index={} has version={}, flags={} and length={}; expected "
                    "version={}, flags in [0, {}] and length in [1, {}]",
                    index, +record.version, +record.flags, +record.length, HdrxRecord::kVersion,
                    kMaxFlags, kMaxPacketLength);
}

bool resembles_hdrx(ByteSpan bytes) {
  constexpr std::size_t kMinRecordCount = 8;
  const std::span<const HdrxRecord> records = as_hdrx_records(bytes);
  return records.size() >= kMinRecordCount && std::ranges::all_of(records, is_well_formed);
}

}  // namespace trafmat
