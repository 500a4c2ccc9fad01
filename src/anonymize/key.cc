#include "anonymize/key.h"

#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <memory>

#include "common/bytes.h"
#include "common/file.h"

namespace trafmat {
namespace {

// Writes `key` to the temporary file and links it to `path`. Unlike rename, link never replaces.
Status publish_key_file(int descriptor, const std::string& temporary_path,
                        const std::filesystem::path& path, const AnonymizationKey& key) {
  TRAFMAT_TRY(write_all(descriptor, key.bytes));
  if (::fsync(descriptor) == 0 && ::link(temporary_path.c_str(), path.c_str()) == 0) {
    return {};
  }
  const int error_number = errno;
  if (error_number == EEXIST) {
    return make_error(ErrorCode::kInvalidArgument, "key_file={} already exists", path.string());
  }
  return make_system_error(error_number, "create key_file=" + path.string());
}

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  EVP_MAC* const mac = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  MacContext context(EVP_MAC_CTX_new(mac), EVP_MAC_CTX_free);
  EVP_MAC_free(mac);
  std::string digest_name = "SHA256";
  const std::array parameters = {OSSL_PARAM_construct_utf8_string("digest", digest_name.data(), 0),
                                 OSSL_PARAM_construct_end()};
  TRAFMAT_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

}  // namespace

AnonymizationKey generate_key() {
  AnonymizationKey key;
  TRAFMAT_CHECK(RAND_priv_bytes(key.bytes.data(), key.bytes.size()) == 1);
  return key;
}

Result<AnonymizationKey> load_key_file(const std::filesystem::path& path) {
  AnonymizationKey key;
  const Result<std::string> contents = read_file(path, kPageSize);
  if (!contents && contents.error().code != ErrorCode::kTooLarge) {
    return contents.error();
  }
  if (!contents || contents->size() != key.bytes.size()) {
    return make_error(
        ErrorCode::kInvalidArgument, "key_file={} must hold exactly 32 raw bytes, but holds {}",
        path.string(),
        contents ? std::to_string(contents->size()) : fmt::format("more than {}", kPageSize));
  }
  std::ranges::copy(*contents, key.bytes.begin());
  return key;
}

Status create_key_file(const std::filesystem::path& path, const AnonymizationKey& key) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));  // Sets mode 0600.
  if (file.get() < 0) {
    const int error_number = errno;
    return make_system_error(error_number, "create key_file=" + path.string());
  }
  const Status status = publish_key_file(file.get(), temporary_path, path, key);
  ::unlink(temporary_path.c_str());
  return status ? sync_directory(path.has_parent_path() ? path.parent_path() : ".") : status;
}

AesKey derive_key(const AnonymizationKey& key, std::string_view purpose) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  // Every part's receipt is signed with this function, and looking up the algorithms costs more
  // than running them.
  thread_local const MacContext kContext = create_hmac_context();
  TRAFMAT_CHECK(EVP_MAC_init(kContext.get(), key.bytes.data(), key.bytes.size(), nullptr) == 1 &&
                EVP_MAC_update(kContext.get(), as_byte_span(purpose).data(), purpose.size()) == 1 &&
                EVP_MAC_final(kContext.get(), digest.data(), nullptr, digest.size()) == 1);
  return load_unaligned<AesKey>(digest.data());
}

KeyFingerprint compute_key_fingerprint(const AnonymizationKey& key) {
  return load_unaligned<KeyFingerprint>(derive_key(key, "trafmat key fingerprint").data());
}

}  // namespace trafmat
