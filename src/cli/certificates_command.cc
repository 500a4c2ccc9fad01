#include "cli/command.h"
#include "server/deployment/deployment_certificates.h"

namespace trafmat {
namespace {

struct CertificateOperation {
  const char* name;
  CertificateChange change;
  const char* description;
  const char* next_step;
};

constexpr auto kOperations = std::to_array<CertificateOperation>({
    {"renew", CertificateChange::kRenew, "Issue new certificates for all nodes and etcd members",
     "Clients and collectors need no new file."},
    {"add-authority", CertificateChange::kAddAuthority,
     "Create the authority that signs from now on, and trust it beside the old one",
     "Give every client and collector the new ca.pem too. Then run `certificates renew`."},
    {"remove-old-authorities", CertificateChange::kRemoveOldAuthorities,
     "Trust only the newest authority", "Give every client and collector the new ca.pem too."},
});

struct CertificatesCommand {
  std::filesystem::path directory;
  const CertificateOperation* selected_operation = nullptr;

  void add_options(CLI::App& command) {
    command.add_option("--output-dir", directory, "The directory that `trafmat init` wrote")
        ->type_name("DIRECTORY")
        ->required();
    command.require_subcommand(1);
    for (const CertificateOperation& operation : kOperations) {
      command.add_subcommand(operation.name, operation.description)
          ->fallthrough()
          ->callback([this, &operation] { selected_operation = &operation; });
    }
  }

  Status run() const {
    TRAFMAT_TRY(change_certificates(directory, selected_operation->change));
    fmt::print(
        "Copy the *.pem files of each etcd-N/ and node-N/ in {} to its host, and restart the "
        "processes one at a time.\n{}\n",
        directory.string(), selected_operation->next_step);
    return {};
  }
};

const CommandRegistration kRegistration(
    "certificates",
    {"Renew the certificates of a multi-machine cluster, or replace its authority",
     "  trafmat certificates renew --output-dir site", &configure_command<CertificatesCommand>});

}  // namespace
}  // namespace trafmat
