#pragma once

#include <filesystem>

namespace trafmat {

// PEM files of one TLS endpoint. A client that authenticates by token sets only ca_file.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;

  [[nodiscard]] bool is_enabled() const { return !ca_file.empty(); }
};

}  // namespace trafmat
