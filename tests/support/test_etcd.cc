#include "support/test_etcd.h"

#include <fmt/format.h>

#include "common/runtime.h"
#include "control/metadata/etcd_client.h"

namespace trafmat {

TestEtcd::TestEtcd(std::size_t member_count, TlsFiles tls)
    : tls_(std::move(tls)),
      ports_(reserve_port_range(2 * member_count).value()),
      members_(member_count) {
  for (std::size_t index = 0; index < member_count; ++index) {
    start_member(index);
  }
  wait_until_readable();
}

std::vector<std::string> TestEtcd::get_endpoints() const {
  std::vector<std::string> endpoints(members_.size());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    endpoints[index] = fmt::format("127.0.0.1:{}", ports_.first_port + (2 * index));
  }
  return endpoints;
}

std::string TestEtcd::get_peer_url(std::size_t index) const {
  return fmt::format("http://127.0.0.1:{}", ports_.first_port + (2 * index) + 1);
}

std::filesystem::path TestEtcd::get_data_directory(std::size_t index) const {
  return directory_.get_path() / fmt::format("etcd-{}", index);
}

void TestEtcd::kill_member(std::size_t index) {
  const ChildProcess killed = std::exchange(members_.at(index), {});
}

void TestEtcd::start_member(std::size_t index) {
  std::vector<std::string> peers(members_.size());
  for (std::size_t peer = 0; peer < members_.size(); ++peer) {
    peers[peer] = fmt::format("etcd-{}={}", peer, get_peer_url(peer));
  }
  const std::string name = fmt::format("etcd-{}", index);
  const std::string client_url =
      (tls_.is_enabled() ? "https://" : "http://") + get_endpoints().at(index);
  std::vector<std::string> arguments = {"etcd",
                                        "--name=" + name,
                                        "--data-dir=" + get_data_directory(index).string(),
                                        "--listen-client-urls=" + client_url,
                                        "--advertise-client-urls=" + client_url,
                                        "--listen-peer-urls=" + get_peer_url(index),
                                        "--initial-advertise-peer-urls=" + get_peer_url(index),
                                        fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                                        "--heartbeat-interval=50",
                                        "--election-timeout=250",
                                        "--unsafe-no-fsync"};
  if (tls_.is_enabled()) {
    arguments.insert(arguments.end(),
                     {"--client-cert-auth", "--trusted-ca-file=" + tls_.ca_file.string(),
                      "--cert-file=" + tls_.certificate_file.string(),
                      "--key-file=" + tls_.private_key_file.string()});
  }
  members_[index] = ChildProcess::start(arguments, directory_.get_path() / (name + ".log")).value();
}

void TestEtcd::signal_member(std::size_t index, int signal_number) {
  members_.at(index).send_signal(signal_number);
}

void TestEtcd::wait_until_readable() const {
  Runtime runtime(1);
  EtcdClient client(runtime.get_next_executor(),
                    {.endpoints = get_endpoints(), .tls = create_tls_context(tls_).value()});
  const bool is_readable =
      wait_until([&] { return runtime.run_blocking(client.get_entry("probe")).ok(); });
  runtime.stop();
  TRAFMAT_CHECK(is_readable, "etcd did not start; its logs are in {}",
                directory_.get_path().string());
}

}  // namespace trafmat
