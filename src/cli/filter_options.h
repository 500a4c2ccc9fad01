#pragma once

#include "cli/client_options.h"

namespace trafmat {

// Adds --sources, --destinations, --exclude-sources and --exclude-destinations.
inline void add_filter_options(CLI::App& command, Parameters& parameters) {
  add_parameter_option(command, parameters, "sources",
                       "Use only links from these anonymized addresses or CIDR prefixes");
  add_parameter_option(command, parameters, "destinations", "Use only links to these");
  add_parameter_option(command, parameters, "exclude_sources", "Omit links from these");
  add_parameter_option(command, parameters, "exclude_destinations", "Omit links to these");
}

}  // namespace trafmat
