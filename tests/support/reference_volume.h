#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/volume/volume_codec.h"
#include "common/cut.h"

// A simple model of volumes, for comparisons.
namespace trafmat::reference {

// The packets and bytes of each link and service.
using VolumeMap = std::map<std::pair<LinkKey, ServiceKey>, std::pair<std::uint64_t, std::uint64_t>>;

// A few services and lengths of every magnitude.
inline std::vector<PacketDetails> make_details(std::size_t count, std::mt19937& random) {
  const std::array services = {Service::from_ports(6, 443, 50000), Service::from_ports(17, 53, 0),
                               Service::from_ports(132, 32767, 32768), Service::without_ports(255),
                               Service{}};
  std::vector<PacketDetails> details(count);
  for (PacketDetails& packet : details) {
    packet = {kMaxPacketLength >> random() % 24, services[random() % services.size()]};
  }
  return details;
}

// Of the valid headers whose index among the valid ones is in `range`.
inline VolumeMap count_volume(std::span<const PacketHeader> headers, DetailSpan details,
                              const CryptoPan* crypto_pan, OffsetRange range = {0, UINT64_MAX}) {
  VolumeMap volume;
  std::uint64_t offset = 0;
  for (std::size_t index = 0; index < headers.size(); ++index) {
    if (headers[index].status == 0 && range.contains(offset++) && details[index].length != 0) {
      LinkKey link = make_link_key(headers[index].source, headers[index].destination);
      if (crypto_pan != nullptr) {
        crypto_pan->anonymize_links({&link, 1});
      }
      auto& [packet_count, byte_count] = volume[{link, details[index].service.get_key()}];
      ++packet_count;
      byte_count += details[index].length;
    }
  }
  return volume;
}

inline VolumeMap read_volume(std::span<const LayerPtr> layers) {
  VolumeMap volume;
  const VolumePtr sum = sum_volumes(layers);
  for (const VolumeRun& run : sum ? sum->get_runs() : std::span<const VolumeRun>()) {
    const Status status = visit_volume_entries(run, {}, [&](auto entries) {
      for (const VolumeEntry& entry : entries) {
        auto& [packet_count, byte_count] = volume[{entry.link, entry.get_service()}];
        packet_count += entry.packet_count;
        byte_count += entry.byte_count;
      }
    });
    EXPECT_TRUE(status.ok());
  }
  return volume;
}

inline VolumeMap read_volume(const LayerPtr& layer) { return read_volume({&layer, 1}); }

}  // namespace trafmat::reference
