#include "capture/sampling/sflow_port_list.h"

#include "common/text.h"

namespace trafmat {

Result<std::set<SflowPort>> parse_sflow_ports(std::string_view text) {
  std::set<SflowPort> ports;
  if (text == "none") {
    return ports;
  }
  for (std::size_t begin = 0, end = 0; end != std::string_view::npos; begin = end + 1) {
    end = text.find(',', begin);
    const std::string_view element = text.substr(begin, end - begin);
    const std::size_t colon = element.rfind(':');
    std::string_view agent = element.substr(0, colon);
    if (agent.starts_with('[') && agent.ends_with(']')) {
      agent = agent.substr(1, agent.size() - 2);
    }
    const Result<IpNetwork> network = IpNetwork::parse_text("agent", agent);
    if (colon == std::string_view::npos || !network.ok() || network->prefix_length != 128) {
      return make_error(ErrorCode::kInvalidArgument,
                        "port={} must be AGENT:IFINDEX, such as 192.0.2.2:49", element);
    }
    TRAFMAT_ASSIGN(const std::uint64_t index,
                   parse_integer("ifIndex", element.substr(colon + 1), 1, UINT32_MAX));
    ports.emplace(network->address, index);
  }
  return ports;
}

}  // namespace trafmat
