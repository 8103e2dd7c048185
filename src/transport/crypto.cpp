#include "transport/crypto.h"

#include <openssl/conf.h>
#include <openssl/err.h>
#include <openssl/hmac.h>

#include <mutex>

namespace tidemark {

void initialize_crypto() {
  // The host's openssl.cnf may have options that only its distribution's OpenSSL knows. If OpenSSL
  // loaded such a file itself, the first handshake of each thread would fail.
  static std::once_flag once;
  std::call_once(once, [] {
    check_openssl(
        OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr));
    CONF_modules_load_file(nullptr, nullptr,
                           CONF_MFLAGS_DEFAULT_SECTION | CONF_MFLAGS_IGNORE_MISSING_FILE);
    ERR_clear_error();
  });
}

JobKey derive_key(const JobKey& key, std::string_view purpose) {
  initialize_crypto();
  JobKey result;
  // Each process derives a key first, so this is where a missing provider shows.
  if (HMAC(EVP_sha256(), key.data(), key.size(),
           reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(), result.data(),
           nullptr) == nullptr) {
    throw std::runtime_error(std::string("OpenSSL has no provider of HMAC-SHA-256 (") +
                             take_openssl_error() +
                             "). If openssl.cnf selects the FIPS provider, set OPENSSL_MODULES to "
                             "the directory of fips.so");
  }
  return result;
}

JobKey derive_job_key(const std::string& secret, const std::string& job_id) {
  return derive_key(derive_key(JobKey{}, secret), "tidemark job " + job_id);
}

const char* take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown TLS error";
}

}  // namespace tidemark
