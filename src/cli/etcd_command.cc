#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "cli/command.h"
#include "server/deployment/etcd_directory.h"
#include "server/deployment/etcd_join.h"
#include "server/deployment/etcd_start_record.h"

namespace trafmat {
namespace {

std::string get_variable(const char* name, const char* default_value = "") {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : default_value;
}

std::string validate_token(const std::string& token) {
  return !token.empty() && std::ranges::all_of(token, absl::ascii_isgraph)
             ? ""
             : "TOKEN must have one or more printable ASCII characters, without spaces";
}

// The member that the ETCD_ variables describe.
class ConfiguredMember {
 public:
  static Result<ConfiguredMember> read_environment() {
    for (const char* name :
         {"ETCD_DATA_DIR", "ETCD_INITIAL_CLUSTER", "ETCD_INITIAL_ADVERTISE_PEER_URLS"}) {
      if (get_variable(name).empty()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} is not set; run `set -a; . ./etcd.env` first", name);
      }
    }
    ConfiguredMember member;
    member.directory_ = {get_variable("ETCD_DATA_DIR")};
    member.directory_.wal_directory =
        get_variable("ETCD_WAL_DIR", member.directory_.wal_directory.c_str());
    member.config_ = {
        .name = get_variable("ETCD_NAME", "default"),
        .peer_url = get_variable("ETCD_INITIAL_ADVERTISE_PEER_URLS"),
        .peer_tls = {get_variable("ETCD_PEER_TRUSTED_CA_FILE"), get_variable("ETCD_PEER_CERT_FILE"),
                     get_variable("ETCD_PEER_KEY_FILE")}};
    const std::vector<std::string> entries =
        absl::StrSplit(get_variable("ETCD_INITIAL_CLUSTER"), ',');
    for (const std::string& entry : entries) {
      if (std::string url = entry.substr(entry.find('=') + 1); url != member.config_.peer_url) {
        member.config_.other_peer_urls.push_back(std::move(url));
      }
    }
    TRAFMAT_ASSIGN(
        member.record_,
        EtcdStartRecord::read(member.directory_, std::filesystem::absolute("etcd.env.state")));
    return member;
  }

  Status prepare_directory(const EtcdBootstrap& bootstrap) {
    TRAFMAT_TRY(record_.check_token_is_unused(bootstrap.cluster_token));
    if (bootstrap.cluster_token.empty() && config_.other_peer_urls.empty()) {
      return Error{ErrorCode::kInvalidArgument,
                   "--join needs another member in ETCD_INITIAL_CLUSTER; follow \"Rebuild etcd\" "
                   "in the runbook"};
    }
    TRAFMAT_TRY(prepare_etcd_directory(directory_, bootstrap));
    record_start("");
    fmt::print("Prepared {}. Start the member with `trafmat etcd` or its service.\n",
               directory_.data_directory.string());
    return {};
  }

  // Returns only on failure.
  Status execute_etcd() {
    const Result<std::optional<EtcdBootstrap>> bootstrap = read_etcd_bootstrap(directory_);
    if (!bootstrap && bootstrap.error().code == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kNotFound,
                        "{}. For a new cluster, run `trafmat etcd --format TOKEN` on each member, "
                        "with one new token. If the data is lost, follow \"Replace an etcd "
                        "member\" in the runbook, or \"Rebuild etcd\" if no majority has its data",
                        bootstrap.error().message);
    }
    if (!bootstrap) {
      return bootstrap.error();
    }
    TRAFMAT_TRY(record_.check_directory_is_current());
    TRAFMAT_TRY(*bootstrap ? set_bootstrap_variables(**bootstrap) : Status());
    record_start(bootstrap->value_or(EtcdBootstrap()).cluster_token);
    // etcd abandons a connection after 1.3 s, and glibc would try the next name server after 5 s.
    setenv("RES_OPTIONS", "timeout:1", /*replace=*/0);
    execlp("etcd", "etcd", nullptr);
    return make_error(ErrorCode::kNotFound, "cannot run etcd: {}",
                      std::generic_category().message(errno));
  }

 private:
  Status set_bootstrap_variables(const EtcdBootstrap& bootstrap) const {
    if (bootstrap.cluster_token.empty()) {
      TRAFMAT_ASSIGN(const std::string initial_cluster, wait_for_etcd_addition(config_));
      setenv("ETCD_INITIAL_CLUSTER", initial_cluster.c_str(), 1);
      setenv("ETCD_INITIAL_CLUSTER_STATE", "existing", 1);
    } else {
      setenv("ETCD_INITIAL_CLUSTER_TOKEN", bootstrap.cluster_token.c_str(), 1);
      setenv("ETCD_INITIAL_CLUSTER_STATE", "new", 1);
    }
    return {};
  }

  // A full disk or a read-only configuration must not prevent the start.
  void record_start(const std::string& cluster_token) {
    if (const Status status = record_.record_start(cluster_token); !status) {
      spdlog::warn("cannot record the start of this etcd member: {}", status.error().message);
    }
  }

  EtcdDirectory directory_;
  EtcdJoinConfig config_;
  EtcdStartRecord record_;
};

struct EtcdCommand {
  std::string cluster_token;
  bool joins_cluster = false;

  void add_options(CLI::App& command) {
    CLI::Option* format = command.add_option(
        "--format", cluster_token,
        "Only prepare an empty directory for a new etcd; give all members the same new token");
    format->type_name("TOKEN")->check(validate_token);
    command
        .add_flag("--join", joins_cluster,
                  "Only prepare an empty directory for a member that `etcdctl member add` adds")
        ->excludes(format);
  }

  Status run() const {
    TRAFMAT_ASSIGN(ConfiguredMember member, ConfiguredMember::read_environment());
    return joins_cluster || !cluster_token.empty() ? member.prepare_directory({cluster_token})
                                                   : member.execute_etcd();
  }
};

const CommandRegistration kRegistration(
    "etcd", {"Prepare or run one etcd member",
             "  cd site/etcd-0; set -a; . ./etcd.env\n"
             "  trafmat etcd --format 5be0c1d2a47f9e36   # once, for a new or rebuilt etcd\n"
             "  trafmat etcd",
             &configure_command<EtcdCommand>});

}  // namespace
}  // namespace trafmat
