#include "etcd/managed/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include "etcd/managed/cluster_layout.h"
#include "transport/crypto.h"

namespace tidemark::etcd {
namespace {

using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Name = std::unique_ptr<X509_NAME, decltype(&X509_NAME_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr const char* kAuthorityName = "Tidemark job";
constexpr long kX509Version3 = 2;

PrivateKey derive_private_key(const JobKey& key, std::string_view purpose) {
  // The DER form of an ECPrivateKey (RFC 5915) has the scalar between these bytes. It names the
  // curve P-256, which FIPS policies accept, and omits the public key, which OpenSSL computes.
  std::vector<unsigned char> encoding{0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20};
  constexpr std::array<unsigned char, 12> kCurve{0xa0, 0x0a, 0x06, 0x08, 0x2a, 0x86,
                                                 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07};
  JobKey scalar = derive_key(key, purpose);
  // The scalar must be below the order of the curve.
  scalar[0] &= 0x7f;
  encoding.insert(encoding.end(), scalar.begin(), scalar.end());
  encoding.insert(encoding.end(), kCurve.begin(), kCurve.end());
  const unsigned char* data = encoding.data();
  return {check_openssl(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &data, std::ssize(encoding))),
          EVP_PKEY_free};
}

Name create_name(const char* organization) {
  Name name(check_openssl(X509_NAME_new()), X509_NAME_free);
  check_openssl(X509_NAME_add_entry_by_txt(name.get(), "O", MBSTRING_ASC,
                                           reinterpret_cast<const unsigned char*>(organization), -1,
                                           -1, 0));
  return name;
}

Certificate issue_certificate(const char* subject, const PrivateKey& subject_key,
                              const PrivateKey& authority_key,
                              const std::vector<std::pair<int, std::string>>& extensions) {
  Certificate certificate(check_openssl(X509_new()), X509_free);
  X509* handle = certificate.get();
  check_openssl(X509_set_version(handle, kX509Version3));
  check_openssl(
      ASN1_INTEGER_set(X509_get_serialNumber(handle), subject_key == authority_key ? 1 : 2));
  // Valid at any time, because the hosts' clocks may differ and the key ends with the job.
  check_openssl(ASN1_TIME_set_string_X509(X509_getm_notBefore(handle), "19700101000000Z"));
  check_openssl(ASN1_TIME_set_string_X509(X509_getm_notAfter(handle), "99991231235959Z"));
  check_openssl(X509_set_subject_name(handle, create_name(subject).get()));
  check_openssl(X509_set_issuer_name(handle, create_name(kAuthorityName).get()));
  check_openssl(X509_set_pubkey(handle, subject_key.get()));
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        check_openssl(X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str())),
        X509_EXTENSION_free);
    check_openssl(X509_add_ext(handle, extension.get(), -1));
  }
  check_openssl(X509_sign(handle, authority_key.get(), EVP_sha256()));
  return certificate;
}

FileDescriptor write_pem_file(const Certificate& certificate, EVP_PKEY* private_key) {
  FileDescriptor file = create_memory_file("tidemark-etcd-pem", 0);
  check_system_call(::fchmod(file.get(), 0600), "fchmod of a certificate file");
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(
      check_openssl(BIO_new_fd(file.get(), BIO_NOCLOSE)), BIO_free);
  check_openssl(PEM_write_bio_X509(output.get(), certificate.get()));
  if (private_key != nullptr) {
    check_openssl(
        PEM_write_bio_PrivateKey(output.get(), private_key, nullptr, nullptr, 0, nullptr, nullptr));
  }
  return file;
}

std::string get_path(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

}  // namespace

JobCertificates::JobCertificates(const JobKey& key, const std::string& host) {
  const PrivateKey authority_key = derive_private_key(key, "etcd authority");
  const PrivateKey host_key = derive_private_key(key, "etcd host");
  const std::string peer_address = get_peer_address(host);
  const std::string names = "IP:" + peer_address + (peer_address != host ? ",DNS:" + host : "");
  authority_file_ = write_pem_file(issue_certificate(kAuthorityName, authority_key, authority_key,
                                                     {{NID_basic_constraints, "critical,CA:TRUE"},
                                                      {NID_key_usage, "critical,keyCertSign"}}),
                                   nullptr);
  host_file_ = write_pem_file(issue_certificate("Tidemark node", host_key, authority_key,
                                                {{NID_subject_alt_name, names},
                                                 {NID_ext_key_usage, "serverAuth,clientAuth"}}),
                              host_key.get());
}

EtcdCredentials JobCertificates::get_credentials() const {
  return {.ca_file = get_path(authority_file_),
          .certificate_file = get_path(host_file_),
          .key_file = get_path(host_file_)};
}

}  // namespace tidemark::etcd
