#include "capture/decoding/captured_packet.h"

namespace trafmat {

Result<LinkLayer> get_link_layer(std::uint32_t link_type) {
  switch (link_type) {
    case 0:    // NULL
    case 108:  // LOOP
      return LinkLayer::kBsdLoopback;
    case 1:
      return LinkLayer::kEthernet;
    case 9:   // PPP
    case 50:  // PPP_HDLC
      return LinkLayer::kPpp;
    case 12:   // DLT_RAW
    case 101:  // RAW
      return LinkLayer::kRawIp;
    case 51:
      return LinkLayer::kPppoe;
    case 104:  // C_HDLC
    case 112:  // NetBSD's HDLC
      return LinkLayer::kCiscoHdlc;
    case 113:
      return LinkLayer::kLinuxSll;
    case 178:
      return LinkLayer::kJuniperEthernet;
    case 179:  // JUNIPER_PPP
    case 181:  // JUNIPER_CHDLC
      return LinkLayer::kJuniperSerial;
    case 197:
      return LinkLayer::kErf;
    case 219:
      return LinkLayer::kMpls;
    case 228:
      return LinkLayer::kIpv4;
    case 229:
      return LinkLayer::kIpv6;
    case 276:
      return LinkLayer::kLinuxSll2;
    default:
      return make_error(ErrorCode::kInvalidArgument,
                        "unsupported link type {}; supported are Ethernet, raw IP, Linux SLL and "
                        "SLL2, BSD loopback, PPP, PPPoE, Cisco HDLC, Juniper, ERF and MPLS",
                        link_type);
  }
}

std::optional<LinkLayer> find_link_layer_of_ether_type(std::uint16_t ether_type) {
  switch (ether_type) {
    case 0x0800:
      return LinkLayer::kIpv4;
    case 0x86DD:
      return LinkLayer::kIpv6;
    case 0x6558:
      return LinkLayer::kEthernet;
    case 0x8847:
    case 0x8848:
      return LinkLayer::kMpls;
    default:
      return std::nullopt;
  }
}

}  // namespace trafmat
