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
    // An existing file can be the only copy of a token that a restored cluster expects.
    const std::filesystem::path path = token_directory / (principal.name + ".token");
    std::error_code ignored;
    const bool is_new = !std::filesystem::exists(path, ignored);
    TRAFMAT_ASSIGN(const std::string token, is_new ? generate_token() : read_text_file(path));
    TRAFMAT_TRY(table.add_credential(principal, token));
    if (is_new) {
      TRAFMAT_TRY(write_file_atomically(path, token + "\n"));
    }
  }
  return write_file_atomically(table_file, table.serialize());
}

}  // namespace trafmat
