#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/files/packet_reader.h"

// Templates and data records of IPFIX (RFC 7011), with the elements of packet sampling (RFC 5477)
// and of link-layer sections (RFC 7133).
namespace trafmat {

struct IpfixTemplate {
  // Consumes the part of a template record after its id and `field_count`.
  static IpfixTemplate read_from(PacketReader& reader, std::size_t field_count, bool is_options);

  void visit_fields(auto& archive) { archive(fields, is_options, change_time); }
  // Sets min_record_bytes.
  void measure_record();

  struct Field {
    bool operator==(const Field&) const = default;
    void visit_fields(auto& archive) { archive(element, length); }

    std::uint16_t element = 0;  // 0 for an enterprise's own.
    std::uint16_t length = 0;
  };

  std::vector<Field> fields;
  std::size_t min_record_bytes = 0;
  bool is_options = false;
  CaptureTime change_time = 0;  // When its id first had these fields.
};

// The values of the elements that tell which sampler a record belongs to.
using IpfixScope = std::array<std::optional<std::uint64_t>, 8>;
enum IpfixScopeIndex : std::uint8_t { kSelectorScope, kSelectionSequenceScope, kTemplateScope };

struct IpfixRecord {
  // The result is meaningless if `reader` is then overrun.
  static IpfixRecord read_from(PacketReader& reader, const IpfixTemplate& layout);

  std::optional<CapturedPacket> packet;
  // False if `packet` does not begin with its first header, or is a frame other than Ethernet.
  bool is_supported = true;
  IpfixScope scope;
  std::vector<std::uint64_t> selector_ids;  // Only of an options record.
  std::uint32_t sampling_rate = 0;          // 0 if the record states none.
};

}  // namespace trafmat
