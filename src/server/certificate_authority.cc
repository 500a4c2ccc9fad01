#include "server/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>
#include <map>
#include <memory>

#include "common/file.h"

namespace trafmat {
namespace {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename T, auto kFree>
using OpenSslPtr = std::unique_ptr<T, OpenSslDeleter<kFree>>;
using BioPtr = OpenSslPtr<BIO, BIO_free>;

struct Identity {
  OpenSslPtr<X509, X509_free> certificate;
  OpenSslPtr<EVP_PKEY, EVP_PKEY_free> key;
};

// The certificate is self-signed if `issuer` is null. `extensions` are in x509v3_config syntax.
Identity create_identity(std::string_view name, const std::map<int, std::string>& extensions,
                         const Identity* issuer) {
  constexpr int kValidityDays = 3653;
  constexpr int kClockSkewDays = 30;
  Identity identity;
  identity.certificate.reset(X509_new());
  identity.key.reset(EVP_EC_gen("P-256"));
  X509* certificate = identity.certificate.get();
  const Identity& signer = issuer != nullptr ? *issuer : identity;

  const OpenSslPtr<BIGNUM, BN_free> serial(BN_new());
  // The subject has no common name, which etcd's gateway refuses when authentication is enabled.
  TRAFMAT_CHECK(
      BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
      X509_set_version(certificate, X509_VERSION_3) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_UTF8,
                                 as_byte_span(name).data(), name.size(), -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
      X509_set_pubkey(certificate, identity.key.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPtr<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    TRAFMAT_CHECK(extension && X509_add_ext(certificate, extension.get(), -1), "{}", value);
  }
  TRAFMAT_CHECK(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);
  return identity;
}

Status write_pem(const std::filesystem::path& path, mode_t mode, const auto& encode) {
  const BioPtr buffer(BIO_new(BIO_s_mem()));
  TRAFMAT_CHECK(encode(buffer.get()) == 1);
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(buffer.get(), &data);
  return write_file_atomically(path, {data, size}, mode);
}

Status write_certificate(const std::filesystem::path& path, const Identity& identity) {
  return write_pem(path, 0644, [&](BIO* output) {
    return PEM_write_bio_X509(output, identity.certificate.get());
  });
}

// The certificate is written last, so its presence implies that of the key.
Status write_identity(const TlsFiles& files, const Identity& identity) {
  TRAFMAT_TRY(write_pem(files.private_key_file, 0600, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  }));
  return write_certificate(files.certificate_file, identity);
}

Result<Identity> read_identity(const TlsFiles& files) {
  TRAFMAT_ASSIGN(const std::string certificate_text, read_file(files.certificate_file));
  TRAFMAT_ASSIGN(const std::string key_text, read_file(files.private_key_file));
  const std::string text = certificate_text + key_text;
  const BioPtr input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Identity identity;
  identity.certificate.reset(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
  identity.key.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr));
  if (!identity.certificate || !identity.key) {
    return make_error(ErrorCode::kInvalidArgument, "{} and {} must hold a PEM certificate and key",
                      files.certificate_file.string(), files.private_key_file.string());
  }
  return identity;
}

Result<Identity> open_authority(const std::filesystem::path& directory) {
  const TlsFiles files{.certificate_file = directory / "ca.pem",
                       .private_key_file = directory / "ca-key.pem"};
  if (std::filesystem::exists(files.certificate_file)) {
    return read_identity(files);
  }
  Identity authority = create_identity("trafmat authority",
                                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                        {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                        {NID_subject_key_identifier, "hash"}},
                                       nullptr);
  TRAFMAT_TRY(make_directories(directory));
  TRAFMAT_TRY(write_identity(files, authority));
  return authority;
}

}  // namespace

TlsFiles get_tls_files(const std::filesystem::path& directory) {
  return {directory / "ca.pem", directory / "node.pem", directory / "node-key.pem"};
}

Status issue_certificate(const std::filesystem::path& authority_directory,
                         const std::vector<std::string>& hosts,
                         const std::filesystem::path& output_directory) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    boost::system::error_code is_not_address;
    boost::asio::ip::make_address(host, is_not_address);
    names.push_back((is_not_address ? "DNS:" : "IP:") + host);
  }
  TRAFMAT_ASSIGN(const Identity authority, open_authority(authority_directory));
  const Identity node =
      create_identity("trafmat node",
                      {{NID_basic_constraints, "critical,CA:FALSE"},
                       {NID_key_usage, "critical,digitalSignature"},
                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                       {NID_authority_key_identifier, "keyid"},
                       {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}},
                      &authority);
  const TlsFiles files = get_tls_files(output_directory);
  TRAFMAT_TRY(make_directories(output_directory));
  TRAFMAT_TRY(write_certificate(files.ca_file, authority));
  return write_identity(files, node);
}

}  // namespace trafmat
