#include "workload/flow_details.h"

#include <array>
#include <bit>

#include "block/codec/scalar_loop.h"
#include "common/bytes.h"
#include "workload/random_hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "workload/flow_details.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Equally likely. A port of 1 stands for one that depends on the link.
constexpr std::array<Service, 16> kServices = [] {
  constexpr std::uint16_t kHigh = kFirstHighPort;
  std::array<Service, 16> services;
  std::ranges::copy(
      std::array{Service::from_ports(6, 80, kHigh), Service::from_ports(6, kHigh, 80),
                 Service::from_ports(17, 443, kHigh), Service::from_ports(17, kHigh, 443),
                 Service::from_ports(17, 53, kHigh), Service::from_ports(17, kHigh, 53),
                 Service::from_ports(17, kHigh, kHigh), Service::without_ports(1),
                 Service::from_ports(6, 443, 1), Service::from_ports(6, 1, 443)},
      services.begin());
  for (std::size_t index = 10; index < services.size(); ++index) {
    services[index] =
        index % 2 == 0 ? Service::from_ports(6, 443, kHigh) : Service::from_ports(6, kHigh, 443);
  }
  return services;
}();

// A service's key is `key` plus `port_factor` times the port of its link.
struct ServicePattern {
  ServiceKey key;
  ServiceKey port_factor;
};
constexpr std::array<ServicePattern, kServices.size()> kServicePatterns = [] {
  std::array<ServicePattern, kServices.size()> patterns{};
  std::ranges::transform(kServices, patterns.begin(), [](Service service) {
    const ServiceKey factor =
        (service.source_port == 1 ? 1U << 16 : 0) + (service.destination_port == 1 ? 1 : 0);
    return ServicePattern{service.get_key() - factor, factor};
  });
  return patterns;
}();

std::size_t draw_pattern_index(std::uint64_t link_random, std::uint64_t packet_random) {
  const std::uint32_t service_count = 1 + (static_cast<std::uint32_t>(link_random >> 48) * 3 >> 16);
  const std::uint32_t index = static_cast<std::uint16_t>(packet_random >> 32) * service_count >> 16;
  return (static_cast<std::uint32_t>(link_random) >> (4 + (4 * index))) % kServices.size();
}

// The arithmetic has a loop of its own, which the compiler vectorizes.
void generate_flow_details_kernel(FlowDetailOptions options, std::span<const PacketHeader> headers,
                                  PacketDetails* details) {
  constexpr std::size_t kStepSize = 256;
  std::array<std::uint64_t, kStepSize> links;
  std::array<std::uint32_t, kStepSize> lengths;
  std::array<std::uint32_t, kStepSize> pattern_indexes;
  std::array<std::uint32_t, kStepSize> ports;
  std::array<ServicePattern, kServices.size()> patterns = kServicePatterns;
  if (!options.has_services) {
    patterns.fill({kUnrecordedService, 0});
  }
  for (std::size_t begin = 0; begin < headers.size(); begin += kStepSize) {
    const std::size_t size = std::min(kStepSize, headers.size() - begin);
    visit_indexes(size, [&](std::size_t index) {
      links[index] = load_unaligned<std::uint64_t>(
          reinterpret_cast<const std::uint8_t*>(headers.data() + begin + index));
    });
    for (std::size_t index = 0; index < size; ++index) {
      const std::uint64_t link_random =
          get_random_value(options.shared_key, std::rotl(links[index], 32));
      const std::uint64_t packet_random =
          get_random_value(options.feed_key, options.first_sequence + begin + index);
      lengths[index] = draw_length(link_random, packet_random);
      pattern_indexes[index] = draw_pattern_index(link_random, packet_random);
      ports[index] = (link_random >> 16) % kFirstHighPort;
    }
    visit_indexes(size, [&](std::size_t index) {
      const auto [key, port_factor] = patterns[pattern_indexes[index]];
      const ServiceKey service = key + (port_factor * ports[index]);
      auto* const bytes = reinterpret_cast<std::uint8_t*>(details + begin + index);
      store_unaligned(bytes, service << 32 | lengths[index]);
      bytes[sizeof(std::uint64_t)] = service >> 32;
    });
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(generate_flow_details_kernel);

void generate_flow_details(FlowDetailOptions options, std::span<const PacketHeader> headers,
                           PacketDetails* details) {
  HWY_DYNAMIC_DISPATCH(generate_flow_details_kernel)(options, headers, details);
}

}  // namespace trafmat
#endif
