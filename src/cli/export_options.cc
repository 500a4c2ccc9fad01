#include "cli/export_options.h"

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

}  // namespace trafmat
