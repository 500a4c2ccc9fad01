#include "rpc/tls_context.h"

#include <openssl/ssl.h>

#include "rpc/tls_session.h"

namespace trafmat {
namespace {

Error make_load_error(std::string_view name, const std::filesystem::path& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: {}", name, path.string(),
                    take_openssl_error());
}

Status load_identity(SSL_CTX* context, const TlsFiles& files) {
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_load_error("certificate_file", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.private_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("private_key_file", files.private_key_file);
  }
  return {};
}

}  // namespace

Result<TlsContext> create_tls_context(const TlsFiles& files) {
  if (!files.is_enabled()) {
    return TlsContext();
  }
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  TRAFMAT_CHECK(context != nullptr, "{}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  // Some systems prefer P-384, which doubles the CPU time of a handshake.
  SSL_CTX_set1_groups_list(context.get(), "X25519:P-256");
  SSL_CTX_set_num_tickets(context.get(), 0);
  // By default OpenSSL also sends the authority's certificate, which the peer has already.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  if (SSL_CTX_load_verify_file(context.get(), files.ca_file.c_str()) != 1) {
    return make_load_error("ca_file", files.ca_file);
  }
  if (!files.certificate_file.empty()) {
    TRAFMAT_TRY(load_identity(context.get(), files));
  }
  return context;
}

}  // namespace trafmat
