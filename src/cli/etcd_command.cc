#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "cli/command.h"
#include "server/deployment/etcd_startup.h"

namespace trafmat {
namespace {

std::string get_variable(const char* name, const char* default_value = "") {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : default_value;
}

Result<EtcdStartup> read_environment() {
  for (const char* name : {"ETCD_DATA_DIR", "ETCD_INITIAL_CLUSTER", "ETCD_LISTEN_PEER_URLS",
                           "ETCD_INITIAL_ADVERTISE_PEER_URLS"}) {
    if (get_variable(name).empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not set; run `set -a; . ./etcd.env` first", name);
    }
  }
  EtcdStartup startup{
      .data_directory = get_variable("ETCD_DATA_DIR"),
      .wal_directory = get_variable("ETCD_WAL_DIR"),
      .state_file = "etcd.env.state",
      .name = get_variable("ETCD_NAME", "default"),
      .initial_cluster = get_variable("ETCD_INITIAL_CLUSTER"),
      .cluster_token = get_variable("ETCD_INITIAL_CLUSTER_TOKEN", kDefaultEtcdClusterToken),
      .joins_existing_cluster = get_variable("ETCD_INITIAL_CLUSTER_STATE") == "existing",
      .listen_peer_url = get_variable("ETCD_LISTEN_PEER_URLS"),
      .peer_url = get_variable("ETCD_INITIAL_ADVERTISE_PEER_URLS"),
      .peer_tls = {get_variable("ETCD_PEER_TRUSTED_CA_FILE"), get_variable("ETCD_PEER_CERT_FILE"),
                   get_variable("ETCD_PEER_KEY_FILE")}};
  const std::vector<std::string> members = absl::StrSplit(startup.initial_cluster, ',');
  for (const std::string& member : members) {
    if (std::string url = member.substr(member.find('=') + 1); url != startup.peer_url) {
      startup.other_peer_urls.push_back(std::move(url));
    }
  }
  return startup;
}

struct EtcdCommand {
  static void add_options(CLI::App& /*command*/) {}

  static Status run() {
    TRAFMAT_ASSIGN(const EtcdStartup startup, read_environment());
    TRAFMAT_ASSIGN(const std::string initial_cluster, prepare_etcd_start(startup));
    setenv("ETCD_INITIAL_CLUSTER", initial_cluster.c_str(), 1);
    execlp("etcd", "etcd", nullptr);
    return make_error(ErrorCode::kNotFound, "cannot run etcd: {}",
                      std::generic_category().message(errno));
  }
};

const CommandRegistration kRegistration("etcd",
                                        {"Run one etcd member, unless its data is lost or outdated",
                                         "  cd site/etcd-0; set -a; . ./etcd.env; trafmat etcd",
                                         &configure_command<EtcdCommand>});

}  // namespace
}  // namespace trafmat
