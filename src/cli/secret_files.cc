#include "cli/secret_files.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "anonymize/key.h"
#include "common/cluster_file.h"
#include "common/file.h"
#include "server/credential_table.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxSecretFileBytes = 1 << 20;

// Returns an empty string for any other file.
std::string_view identify_secret_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error || size > kMaxSecretFileBytes) {
    return "";
  }
  if (size == sizeof(AnonymizationKey)) {
    return "an anonymization key";
  }
  const Result<std::string> text = read_text_file(path);
  if (!text) {
    return "";
  }
  if (text->size() == kTokenLength && std::ranges::all_of(*text, absl::ascii_isxdigit)) {
    return "a token";
  }
  if (text->starts_with("-----BEGIN ")) {
    return "a certificate or private key";
  }
  if (CredentialTable::parse(*text)) {
    return "credentials";
  }
  return read_cluster_file(path) ? "the description of a cluster" : "";
}

}  // namespace

Status restrict_standard_output() { return restrict_descriptor(STDOUT_FILENO, "standard output"); }

Status restrict_descriptor(int descriptor, std::string_view name) {
  struct stat state{};
  if (::fstat(descriptor, &state) == 0 && S_ISREG(state.st_mode) &&
      (state.st_mode & (S_IRWXG | S_IRWXO)) != 0 &&
      ::fchmod(descriptor, state.st_mode & S_IRWXU) != 0) {
    return make_system_error(errno, fmt::format("cannot make the file of {} private", name));
  }
  return {};
}

Status check_file_is_replaceable(const std::filesystem::path& path) {
  if (const std::string_view kind = identify_secret_file(path); !kind.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the output would replace {}, which appears to hold {}", path.string(), kind);
  }
  return {};
}

}  // namespace trafmat
