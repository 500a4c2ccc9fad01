#include "server/deployment/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>
#include <ctime>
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

using CertificatePtr = OpenSslPtr<X509, X509_free>;

constexpr int kClockSkewDays = 30;
constexpr int kAuthorityValidityDays = 3653;
// Apple's systems refuse a server certificate whose whole period exceeds 825 days.
constexpr int kCertificateValidityDays = 825 - kClockSkewDays;

struct Identity {
  CertificatePtr certificate;
  OpenSslPtr<EVP_PKEY, EVP_PKEY_free> key;
};

// The certificate is self-signed if `issuer` is null. `extensions` are in x509v3_config syntax.
Identity create_identity(std::string_view name, const std::map<int, std::string>& extensions,
                         const Identity* issuer) {
  Identity identity;
  identity.certificate.reset(X509_new());
  identity.key.reset(EVP_EC_gen("P-256"));
  X509* certificate = identity.certificate.get();
  const Identity& signer = issuer != nullptr ? *issuer : identity;

  std::time_t now = std::time(nullptr);
  const OpenSslPtr<BIGNUM, BN_free> serial(BN_new());
  // The subject has no common name, which etcd's gateway refuses when authentication is enabled.
  TRAFMAT_CHECK(
      BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
      X509_set_version(certificate, X509_VERSION_3) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, &now) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate),
                       issuer != nullptr ? kCertificateValidityDays : kAuthorityValidityDays, -1,
                       &now) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_UTF8,
                                 as_byte_span(name).data(), name.size(), -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
      X509_set_pubkey(certificate, identity.key.get()));

  const ASN1_TIME* signer_expiry = X509_get0_notAfter(signer.certificate.get());
  if (ASN1_TIME_compare(signer_expiry, X509_get0_notAfter(certificate)) < 0) {
    TRAFMAT_CHECK(X509_set1_notAfter(certificate, signer_expiry) == 1);
  }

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

std::string encode_pem(const auto& encode) {
  const BioPtr buffer(BIO_new(BIO_s_mem()));
  TRAFMAT_CHECK(encode(buffer.get()) == 1);
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(buffer.get(), &data);
  return {data, size};
}

std::string encode_certificate(const Identity& identity) {
  return encode_pem(
      [&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); });
}

Status write_private_key(const std::filesystem::path& path, const Identity& identity) {
  return write_file_atomically(path, encode_pem([&](BIO* output) {
                                 return PEM_write_bio_PrivateKey(output, identity.key.get(),
                                                                 nullptr, nullptr, 0, nullptr,
                                                                 nullptr);
                               }),
                               0600);
}

Result<BioPtr> open_pem_file(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const std::string text, read_file(path));
  BioPtr buffer(BIO_new(BIO_s_mem()));
  BIO_write(buffer.get(), text.data(), static_cast<int>(text.size()));
  return buffer;
}

// Returns at least one.
Result<std::vector<CertificatePtr>> read_certificates(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const BioPtr input, open_pem_file(path));
  std::vector<CertificatePtr> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  ERR_clear_error();  // The end of the file.
  if (certificates.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} must hold a PEM certificate", path.string());
  }
  return certificates;
}

// ca.pem lists all trusted authorities, and ca-key.pem is the key of the one that signs.
Result<Identity> read_signing_authority(const std::filesystem::path& directory) {
  TRAFMAT_ASSIGN(std::vector<CertificatePtr> certificates, read_certificates(directory / "ca.pem"));
  TRAFMAT_ASSIGN(const BioPtr input, open_pem_file(directory / "ca-key.pem"));
  Identity authority;
  authority.key.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr));
  for (CertificatePtr& certificate : certificates) {
    if (authority.key &&
        EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), authority.key.get()) == 1) {
      authority.certificate = std::move(certificate);
      return authority;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} must hold the PEM key of a certificate in ca.pem",
                    (directory / "ca-key.pem").string());
}

// The key is written last, so the previous authority signs until then.
Status create_authority(const std::filesystem::path& directory, const std::string& trusted_pem) {
  const Identity authority = create_identity("trafmat authority " + format_time(get_unix_micros()),
                                             {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                              {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                              {NID_subject_key_identifier, "hash"}},
                                             nullptr);
  TRAFMAT_TRY(make_directories(directory));
  TRAFMAT_TRY(write_file_atomically(directory / "ca.pem",
                                    encode_certificate(authority) + trusted_pem, 0644));
  return write_private_key(directory / "ca-key.pem", authority);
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
  if (!std::filesystem::exists(authority_directory / "ca.pem")) {
    TRAFMAT_TRY(create_authority(authority_directory, ""));
  }
  TRAFMAT_ASSIGN(const Identity authority, read_signing_authority(authority_directory));
  TRAFMAT_ASSIGN(const std::string trusted_pem, read_file(authority_directory / "ca.pem"));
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
  TRAFMAT_TRY(write_file_atomically(files.ca_file, trusted_pem, 0644));
  TRAFMAT_TRY(write_private_key(files.private_key_file, node));
  return write_file_atomically(files.certificate_file, encode_certificate(node), 0644);
}

Status add_authority(const std::filesystem::path& authority_directory) {
  TRAFMAT_ASSIGN(const std::string trusted_pem, read_file(authority_directory / "ca.pem"));
  return create_authority(authority_directory, trusted_pem);
}

Status remove_old_authorities(const std::filesystem::path& authority_directory,
                              const std::vector<std::filesystem::path>& certificate_files) {
  TRAFMAT_ASSIGN(const Identity authority, read_signing_authority(authority_directory));
  for (const std::filesystem::path& path : certificate_files) {
    TRAFMAT_ASSIGN(const std::vector<CertificatePtr> chain, read_certificates(path));
    if (X509_verify(chain.front().get(), authority.key.get()) != 1) {
      return make_error(ErrorCode::kConflict,
                        "{} was signed by an old authority; renew the certificates first",
                        path.string());
    }
  }
  return write_file_atomically(authority_directory / "ca.pem", encode_certificate(authority), 0644);
}

Result<UnixMicros> read_certificate_expiry(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const std::vector<CertificatePtr> chain, read_certificates(path));
  return get_certificate_expiry(*chain.front());
}

Result<UnixMicros> get_certificate_expiry(const X509& certificate) {
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the certificate has an invalid expiry time");
  }
  return UnixMicros{timegm(&expiry)} * 1'000'000;
}

}  // namespace trafmat
