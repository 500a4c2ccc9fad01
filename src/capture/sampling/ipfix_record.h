#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/files/packet_reader.h"
#include "capture/sampling/snapshot_archive.h"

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
    void visit_fields(auto& archive) {
      archive(element, length);
      if constexpr (std::is_same_v<decltype(archive), SnapshotReader&>) {
        key = element;
      }
      archive.visit_extension([&] { archive(key, is_scope); });
    }

    std::uint16_t element = 0;  // 0 for an enterprise's own.
    std::uint16_t length = 0;
    std::uint64_t key = 0;  // The enterprise number above the 16 bits of the element.
    bool is_scope = false;
  };

  std::vector<Field> fields;
  std::size_t min_record_bytes = 0;
  bool is_options = false;
  CaptureTime change_time = 0;  // When its id first had these fields.
};

// The values of the elements that tell which sampler a record belongs to.
struct IpfixScope {
  auto operator<=>(const IpfixScope&) const = default;
  // Returns the value of one of `others`.
  [[nodiscard]] std::optional<std::uint64_t> find_value(std::uint64_t key) const;
  // Returns whether the element with `key` is in `common`.
  [[nodiscard]] static bool is_common_element(std::uint64_t key);
  void visit_fields(auto& archive) {
    archive(common);
    archive.visit_extension([&] { archive(others); });
  }

  std::array<std::optional<std::uint64_t>, 8> common;
  // By IpfixTemplate::Field::key, sorted. A value of more than 8 bytes is hashed.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> others;
};
enum IpfixScopeIndex : std::uint8_t {
  kSelectorScope,
  kSelectionSequenceScope,
  kTemplateScope,
  kIngressScope,
  kEgressScope
};

struct IpfixRecord {
  // `scope_keys` has the scope fields of the exporter's options templates. The result is
  // meaningless if `reader` is then overrun.
  static IpfixRecord read_from(PacketReader& reader, const IpfixTemplate& layout,
                               const std::set<std::uint64_t>& scope_keys);

  // Returns the value in `scope` of exporterIPv4Address or exporterIPv6Address, or else 0.
  [[nodiscard]] std::uint64_t get_exporter_id() const;

  std::optional<CapturedPacket> packet;
  bool has_empty_section = false;  // Unlike a flow record, it then stands for a sampled packet.
  // False if `packet` does not begin with its first header, or is a frame other than Ethernet.
  bool is_supported = true;
  std::optional<bool> is_egress;  // By flowDirection.
  IpfixScope scope;
  std::vector<std::uint64_t> selector_ids;  // Only of an options record.
  std::uint32_t sampling_rate = 0;          // 0 if the record states none.
};

}  // namespace trafmat
