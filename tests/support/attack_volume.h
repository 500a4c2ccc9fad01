#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <vector>

#include "block/volume/volume_codec.h"

// Layers of attack traffic, with one packet for each entry of their volumes.
namespace trafmat::reference {

enum class Attack : std::uint8_t {
  kPortScan,      // One source probes every low port of consecutive hosts.
  kPortFlood,     // One link has random ports, protocols and lengths.
  kSpoofedFlood,  // Random sources send packets of one length to one destination.
};

// `entries` can be in any order, and repeat a key.
inline LayerPtr make_volume_layer(std::vector<VolumeEntry> entries) {
  std::ranges::sort(entries, {}, &VolumeEntry::get_key);
  LayerBuilder links;
  VolumeEncoder volume;
  std::uint64_t link_packet_count = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const VolumeEntry& entry = entries[index];
    const bool is_last = index + 1 == entries.size();
    if (!is_last && entries[index + 1].get_key() == entry.get_key()) {
      entries[index + 1].packet_count += entry.packet_count;
      entries[index + 1].byte_count += entry.byte_count;
      continue;
    }
    volume.append_entry(entry);
    link_packet_count += entry.packet_count;
    if (is_last || entries[index + 1].link != entry.link) {
      links.append_link(entry.link, std::exchange(link_packet_count, 0));
    }
  }
  return attach_volume(links.finish_layer(),
                       make_volume({parse_volume_table(std::move(volume).finish_table()).value()}));
}

// Returns the `layer_index`th `packet_count` packets of `attack`.
inline LayerPtr generate_attack_layer(Attack attack, std::uint32_t layer_index,
                                      std::uint32_t packet_count) {
  constexpr std::array<std::uint8_t, 8> kProtocols = {6, 17, 17, 33, 132, 136, 136, 255};
  std::mt19937 random(layer_index);
  std::vector<VolumeEntry> entries;
  for (std::uint32_t offset = layer_index * packet_count; entries.size() < packet_count; ++offset) {
    LinkKey link = make_link_key(7, 9);
    Service service = Service::from_ports(17, 53, 40000);
    std::uint64_t length = 60;
    if (attack == Attack::kPortScan) {
      link += offset / kFirstHighPort;
      service = Service::from_ports(6, 40000, offset % kFirstHighPort);
    } else if (attack == Attack::kPortFlood) {
      service = Service::from_ports(kProtocols[random() % kProtocols.size()], random() % 33000,
                                    random() % 33000);
      length += random() % 1400;
    } else {
      link = make_link_key(random(), 9);
    }
    entries.push_back({link, service.get_key() << VolumeEntry::kSliceBits, 1, length});
  }
  return make_volume_layer(std::move(entries));
}

inline std::vector<LayerPtr> generate_attack_layers(Attack attack, std::uint32_t layer_count,
                                                    std::uint32_t packet_count) {
  std::vector<LayerPtr> layers;
  for (std::uint32_t index = 0; index < layer_count; ++index) {
    layers.push_back(generate_attack_layer(attack, index, packet_count));
  }
  return layers;
}

inline constexpr std::array kAttacks = {Attack::kPortScan, Attack::kPortFlood,
                                        Attack::kSpoofedFlood};

}  // namespace trafmat::reference
