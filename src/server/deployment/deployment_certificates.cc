#include "server/deployment/deployment_certificates.h"

#include <vector>

#include "common/cluster_file.h"
#include "common/file.h"
#include "rpc/address.h"
#include "server/deployment/certificate_authority.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

struct CertificateHolder {
  Path directory;
  std::string address;
  bool is_etcd_member = false;
};

Result<std::vector<CertificateHolder>> list_holders(const Path& root) {
  TRAFMAT_ASSIGN(const ClusterFile cluster, read_cluster_file(root / "client" / "cluster.json"));
  std::vector<CertificateHolder> holders;
  holders.reserve(cluster.etcd.size() + cluster.nodes.size());
  for (const ClusterFileEtcdMember& member : cluster.etcd) {
    holders.push_back({root / fmt::format("etcd-{}", holders.size()), member.client_address, true});
  }
  for (const ClusterFileNode& node : cluster.nodes) {
    holders.push_back({root / fmt::format("node-{}", node.id), node.http_address});
  }
  return holders;
}

}  // namespace

Status issue_etcd_certificate(const Path& authority_directory, const std::string& host,
                              const Path& directory) {
  // The JSON gateway connects to its own member over loopback.
  return issue_certificate(authority_directory, {host, "127.0.0.1"}, directory);
}

Status change_certificates(const Path& root, CertificateChange change) {
  const Path authority = root / "authority";
  TRAFMAT_ASSIGN(const std::vector<CertificateHolder> holders, list_holders(root));
  TRAFMAT_TRY(read_certificate_expiry(authority / "ca.pem"));  // Renewing must not create one.
  std::vector<Path> directories = {root / "client", root / "collector"};
  std::vector<Path> certificate_files;
  for (const auto& [directory, address, is_etcd_member] : holders) {
    directories.push_back(directory);
    certificate_files.push_back(get_tls_files(directory).certificate_file);
    if (change == CertificateChange::kRenew) {
      TRAFMAT_ASSIGN(const HostPort endpoint, parse_host_port(address));
      TRAFMAT_TRY(is_etcd_member ? issue_etcd_certificate(authority, endpoint.host, directory)
                                 : issue_certificate(authority, {endpoint.host}, directory));
    }
  }
  if (change == CertificateChange::kAddAuthority) {
    TRAFMAT_TRY(add_authority(authority));
  } else if (change == CertificateChange::kRemoveOldAuthorities) {
    TRAFMAT_TRY(remove_old_authorities(authority, certificate_files));
  }
  TRAFMAT_ASSIGN(const std::string trusted_pem, read_file(authority / "ca.pem"));
  for (const Path& directory : directories) {
    TRAFMAT_TRY(make_directories(directory));
    TRAFMAT_TRY(write_file_atomically(get_tls_files(directory).ca_file, trusted_pem, 0644));
  }
  return {};
}

}  // namespace trafmat
