#include "collector/ledger/record_key.h"

#include <xxhash.h>

#include <algorithm>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/packet_decoder.h"

namespace trafmat {
namespace {

// Of the hexadecimal digits of pi.
constexpr std::uint64_t kFieldSalt = 0x243F6A8885A308D3;
constexpr std::uint64_t kAddressSalt = 0x13198A2E03707345;

// Includes the sequence number of sFlow with an IPv6 agent address.
constexpr std::size_t kHashedDatagramBytes = 28;

std::uint32_t hash_ipv4_header(const std::uint8_t* header) {
  // Bytes 2 to 9, without the time to live.
  const std::uint64_t fields = load_unaligned<std::uint64_t>(header + 2) & 0xFF00FFFFFFFFFFFF;
  const auto product = static_cast<unsigned __int128>(fields ^ kFieldSalt) *
                       (load_unaligned<std::uint64_t>(header + 12) ^ kAddressSalt);
  const auto hash = static_cast<std::uint64_t>(product ^ (product >> 64));
  return static_cast<std::uint32_t>(hash ^ (hash >> 32));
}

std::uint32_t hash_prefix(ByteSpan bytes, std::size_t max_bytes, std::uint64_t seed) {
  return static_cast<std::uint32_t>(
      XXH3_64bits_withSeed(bytes.data(), std::min(bytes.size(), max_bytes), seed));
}

[[gnu::noinline]] std::uint32_t hash_packet(const CapturedPacket& packet, bool has_samples) {
  const NetworkPacket network = find_network_packet(packet);
  const std::uint32_t hash = network.status == HeaderStatus::kValid
                                 ? hash_ipv4_header(network.bytes.data())
                                 : hash_prefix(network.bytes, kMinIpv4HeaderBytes, 0);
  const auto payload = has_samples ? find_ip_payload(network) : std::nullopt;
  const auto datagram = payload ? find_udp_datagram(*payload) : std::nullopt;
  if (!datagram) {
    return hash;
  }
  const std::uint64_t ports =
      std::uint64_t{datagram->source_port} << 16 | datagram->destination_port;
  return hash_prefix(datagram->payload, kHashedDatagramBytes, ports << 32 | hash);
}

}  // namespace

void compute_record_keys(std::span<const CapturedPacket> packets, InputFormat format,
                         std::vector<RecordKey>& keys) {
  keys.resize(packets.size());
  compute_record_keys(packets, format, std::span(keys));
}

void compute_record_keys(std::span<const CapturedPacket> packets, InputFormat format,
                         std::span<RecordKey> keys) {
  TRAFMAT_CHECK(keys.size() == packets.size());
  const bool has_samples = format == InputFormat::kSflow || format == InputFormat::kIpfix;
  auto key = keys.begin();
  const auto add_key = [&](const CapturedPacket& packet, std::uint32_t hash) {
    key->time = packet.timestamp;
    key->interface = packet.interface;
    key->hash = hash;
    ++key;
  };
  while (!packets.empty()) {
    if (!has_samples) {
      packets = packets.subspan(visit_plain_packets(
          packets, [&](const CapturedPacket& packet, const std::uint8_t* ipv4_header) {
            add_key(packet, hash_ipv4_header(ipv4_header));
            return true;
          }));
    }
    if (!packets.empty()) {
      add_key(packets.front(), hash_packet(packets.front(), has_samples));
      packets = packets.subspan(1);
    }
  }
}

}  // namespace trafmat
