#include "cli/export_options.h"

#include <boost/json/value.hpp>

#include "cli/client_options.h"

namespace trafmat {

std::array<CLI::Option*, 2> add_export_options(CLI::App& command, Parameters& parameters,
                                               std::string& output_path) {
  return {add_parameter_option(
              command, parameters, "byte_order",
              "numeric (default) indexes 1.2.3.4 as 0x01020304, swapped as 0x04030201"),
          command.add_option("-o,--output", output_path, "Output file (default: standard output)")
              ->type_name("FILE")};
}

void append_maxima_json(boost::json::object& answer) {
  for (const auto& [name, ranking_name] : {std::pair("max_source_packets", "top_sources"),
                                           {"max_destination_packets", "top_destinations"},
                                           {"max_fan_out", "top_fan_out"},
                                           {"max_fan_in", "top_fan_in"}}) {
    const boost::json::array& ranking = answer.at(ranking_name).as_array();
    const auto maximum = ranking.empty() ? 0 : ranking[0].at("value").to_number<std::uint64_t>();
    answer[name] = maximum;
  }
}

}  // namespace trafmat
