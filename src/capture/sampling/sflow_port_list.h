#pragma once

#include <set>
#include <string_view>

#include "capture/decoding/decode_options.h"
#include "common/result.h"

namespace trafmat {

// Parses the value of --sflow-exclude-ports: "none", or "AGENT:IFINDEX,...", in which an IPv6
// address may have brackets.
Result<std::set<SflowPort>> parse_sflow_ports(std::string_view text);

}  // namespace trafmat
