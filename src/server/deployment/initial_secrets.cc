#include "server/deployment/initial_secrets.h"

#include "anonymize/key.h"
#include "common/file.h"
#include "server/credential_table.h"

namespace trafmat {

Status ensure_key_file(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? Status() : create_key_file(path, generate_key());
}

Status ensure_credentials(const std::filesystem::path& table_file,
                          const std::filesystem::path& token_directory,
                          std::vector<Principal> principals) {
  if (std::filesystem::exists(table_file)) {
    return {};
  }
  principals.push_back(
      {.name = "operator", .roles = {std::string(kAnalystRole), std::string(kOperatorRole)}});
  TRAFMAT_TRY(make_directories(token_directory));
  CredentialTable table;
  for (const Principal& principal : principals) {
    TRAFMAT_ASSIGN(const std::string token, table.add_credential(principal));
    TRAFMAT_TRY(write_file_atomically(token_directory / (principal.name + ".token"), token + "\n"));
  }
  return write_file_atomically(table_file, table.serialize());
}

}  // namespace trafmat
