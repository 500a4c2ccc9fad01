#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "common/port_range.h"
#include "common/process.h"
#include "common/tls_files.h"
#include "support/test_utilities.h"

namespace trafmat {

// etcd child processes on free loopback ports. Aborts if they fail to start.
class TestEtcd {
 public:
  // Returns once etcd answers reads. With `tls`, clients must present a certificate.
  explicit TestEtcd(std::size_t member_count = 1, TlsFiles tls = {});

  [[nodiscard]] std::vector<std::string> get_endpoints() const;

  [[nodiscard]] std::filesystem::path get_data_directory(std::size_t index) const;

  void kill_member(std::size_t index);
  // Starts the member with its data, without waiting for it.
  void start_member(std::size_t index);
  void signal_member(std::size_t index, int signal_number);

  void wait_until_readable() const;

 private:
  [[nodiscard]] std::string get_peer_url(std::size_t index) const;

  TlsFiles tls_;
  TemporaryDirectory directory_;
  PortRange ports_;
  std::vector<ChildProcess> members_;
};

}  // namespace trafmat
