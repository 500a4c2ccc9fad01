#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <map>
#include <string>

#include "common/result.h"

namespace trafmat {

// Runs a subcommand after parsing. main() prints an Error on standard error and exits with 1.
using CommandAction = std::function<Status()>;

struct Command {
  std::string description;
  std::string examples;  // Shown at the end of --help.
  // Adds the options to the subcommand and returns its action, which owns the option values.
  CommandAction (*configure)(CLI::App& command);
};

// Command::configure for a type with `void add_options(CLI::App&)` and `Status run()`.
template <typename T>
CommandAction configure_command(CLI::App& command) {
  auto state = std::make_shared<T>();
  state->add_options(command);
  return [state] { return state->run(); };
}

// All subcommands, by name.
std::map<std::string, Command>& get_commands();

// Each NAME_command.cc defines one at namespace scope:
//   const CommandRegistration kRegistration("query", {"Ask ...", "  trafmat query ...",
//   &configure});
struct CommandRegistration {
  CommandRegistration(const std::string& name, Command command) {
    get_commands().emplace(name, std::move(command));
  }
};

}  // namespace trafmat
