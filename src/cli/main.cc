#include <fcntl.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "cli/command.h"
#include "cli/diagnostics.h"

namespace trafmat {

std::map<std::string, Command>& get_commands() {
  static std::map<std::string, Command> commands;
  return commands;
}

namespace {

// A file that took the number of a closed standard descriptor would receive its output. The access
// modes make reading the input, and writing results, fail as on a closed descriptor.
void occupy_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
    }
  }
}

void configure_process() {
  occupy_standard_descriptors();
  spdlog::set_default_logger(spdlog::stderr_color_mt("trafmat"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  // A core dump would write the key and real addresses to disk. RLIMIT_CORE does not stop a handler
  // such as systemd-coredump, to which the kernel pipes the dump.
  prctl(PR_SET_DUMPABLE, 0, 0, 0, 0);

  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
}

// CLI11 reads an integer with a leading zero as octal, so `--feed 010` would select feed 8.
void force_decimal_integers(CLI::App& command) {
  const auto remove_leading_zeros = [](std::string text) {
    while (text.size() > 1 && text.front() == '0') {
      text.erase(0, 1);
    }
    return text;
  };
  for (CLI::Option* option : command.get_options()) {
    if (const std::string type = option->get_type_name();
        type.starts_with("UINT") || type.starts_with("INT")) {
      option->transform(remove_leading_zeros);
    }
  }
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Exact, anonymized traffic matrices from packet headers.", "trafmat");
  app.set_version_flag("--version", "trafmat " TRAFMAT_VERSION);
  app.require_subcommand(1);
  std::map<const CLI::App*, CommandAction> actions;
  for (const auto& [name, command] : get_commands()) {
    CLI::App* subcommand = app.add_subcommand(name, command.description);
    subcommand->footer("Examples:\n" + command.examples);
    actions[subcommand] = command.configure(*subcommand);
    force_decimal_integers(*subcommand);
  }
  // CLI11 would report that a subcommand is missing.
  if (argc > 1 && argv[1][0] != '-' && !get_commands().contains(argv[1])) {
    print_diagnostic("trafmat: unknown subcommand '{}'; `trafmat --help` lists them\n", argv[1]);
    return static_cast<int>(CLI::ExitCodes::RequiredError);
  }
  CLI11_PARSE(app, argc, argv);

  const CLI::App* subcommand = app.get_subcommands().front();
  if (const Status status = actions.at(subcommand)(); !status) {
    print_diagnostic("trafmat {}: {}\n", subcommand->get_name(), status.error().message);
    return 1;
  }
  if (std::fflush(stdout) != 0) {
    std::perror("trafmat: cannot write standard output");
    return 1;
  }
  return 0;
}

}  // namespace
}  // namespace trafmat

int main(int argc, char** argv) try {
  trafmat::configure_process();
  return trafmat::run_command_line(argc, argv);
} catch (const std::exception& exception) {
  std::fprintf(stderr, "trafmat: %s\n", exception.what());
  return 1;
}
