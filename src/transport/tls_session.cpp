#include "transport/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "common/check.h"
#include "transport/crypto.h"

namespace tidemark::transport {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherSuiteId{0x13, 0x01};
// The name of the key travels in plaintext, so it is the same in all jobs.
constexpr std::string_view kKeyIdentity = "tidemark";

}  // namespace

// What OpenSSL calls for the key, for input and for output.
struct TlsSession::Callbacks {
  static int find_key(SSL* handle, const unsigned char* /*identity*/, size_t /*identity_size*/,
                      SSL_SESSION** result) {
    const JobKey& key = get_session(SSL_get_rbio(handle)).pre_shared_key_;
    std::unique_ptr<SSL_SESSION, decltype(&SSL_SESSION_free)> session(SSL_SESSION_new(),
                                                                      SSL_SESSION_free);
    if (!session || !SSL_SESSION_set1_master_key(session.get(), key.data(), key.size()) ||
        !SSL_SESSION_set_cipher(session.get(), SSL_CIPHER_find(handle, kCipherSuiteId.data())) ||
        !SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION)) {
      return 0;
    }
    *result = session.release();
    return 1;
  }

  static int offer_key(SSL* handle, const EVP_MD* /*digest*/, const unsigned char** identity,
                       size_t* identity_size, SSL_SESSION** result) {
    *identity = reinterpret_cast<const unsigned char*>(kKeyIdentity.data());
    *identity_size = kKeyIdentity.size();
    return find_key(handle, *identity, *identity_size, result);
  }

  static int read_input(BIO* bio, char* data, size_t capacity, size_t* size) {
    TlsSession& session = get_session(bio);
    BIO_clear_retry_flags(bio);
    *size = std::min(capacity, session.input_.size());
    if (*size == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(data, session.input_.data(), *size);
    session.input_ = session.input_.subspan(*size);
    return 1;
  }

  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size) noexcept {
    std::vector<std::byte>& output = get_session(bio).output_;
    const auto* bytes = reinterpret_cast<const std::byte*>(data);
    output.insert(output.end(), bytes, bytes + size);
    *written_size = size;
    return 1;
  }

  static TlsSession& get_session(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static const BIO_METHOD* create_method() {
    BIO_METHOD* method = check_openssl(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "tidemark"));
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }
};

TlsContext::TlsContext(const JobKey& key, std::string_view protocol_name)
    : pre_shared_key_(derive_key(key, "TLS " + std::string(protocol_name))),
      handle_(check_openssl(SSL_CTX_new(TLS_method())), SSL_CTX_free) {
  SSL_CTX* handle = handle_.get();
  check_openssl(SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION));
  check_openssl(SSL_CTX_set_max_proto_version(handle, TLS1_3_VERSION));
  check_openssl(SSL_CTX_set_ciphersuites(handle, kCipherSuiteName));
  // FIPS providers refuse X25519.
  check_openssl(SSL_CTX_set1_groups_list(handle, "P-256"));
  check_openssl(SSL_CTX_set_num_tickets(handle, 0));
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(handle, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role)
    : handle_(check_openssl(SSL_new(context.handle_.get())), SSL_free),
      pre_shared_key_(context.pre_shared_key_) {
  static const BIO_METHOD* const kMethod = Callbacks::create_method();
  BIO* bio = check_openssl(BIO_new(kMethod));
  BIO_set_data(bio, this);
  SSL_set_bio(handle_.get(), bio, bio);
  if (role == TlsRole::client) {
    SSL_set_psk_use_session_callback(handle_.get(), Callbacks::offer_key);
    // A server may ignore the offered key and present a certificate. No authority is trusted, so
    // such a handshake fails.
    SSL_set_verify(handle_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(handle_.get());
  } else {
    SSL_set_psk_find_session_callback(handle_.get(), Callbacks::find_key);
    SSL_set_accept_state(handle_.get());
  }
}

template <class Operation>
bool TlsSession::call_with_input(std::span<const std::byte>& input, Operation operation) {
  input_ = input;
  // SSL_get_error() would report an earlier error of this thread.
  if (ERR_peek_error() != 0) ERR_clear_error();
  const int status = SSL_get_error(handle_.get(), operation());
  input = std::exchange(input_, {});
  if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ) error_ = take_openssl_error();
  return status == SSL_ERROR_NONE;
}

bool TlsSession::advance_handshake(std::span<const std::byte>& input) {
  if (is_established_ || error_ != nullptr) return is_established_;
  is_established_ = call_with_input(input, [&] { return SSL_do_handshake(handle_.get()); });
  return is_established_;
}

size_t TlsSession::read_record(std::span<const std::byte>& input, std::span<std::byte> plaintext) {
  TIDEMARK_CHECK(is_established_ && !plaintext.empty());
  if (error_ != nullptr || (input.empty() && SSL_pending(handle_.get()) == 0)) return 0;
  size_t size = 0;
  const auto read = [&] {
    return SSL_read_ex(handle_.get(), plaintext.data(), plaintext.size(), &size);
  };
  return call_with_input(input, read) ? size : 0;
}

void TlsSession::write_record(std::span<const std::byte> plaintext) {
  TIDEMARK_CHECK(is_established_ && !plaintext.empty() && plaintext.size() <= kMaxRecordSize);
  if (error_ != nullptr) return;
  size_t size = 0;
  if (SSL_write_ex(handle_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    error_ = take_openssl_error();
  }
}

void TlsSession::consume_output(size_t size) {
  sent_size_ += size;
  if (sent_size_ < output_.size()) return;
  // The assignment frees the buffer, which most connections rarely need.
  output_ = std::vector<std::byte>();
  sent_size_ = 0;
}

JobKey TlsSession::export_secret(std::string_view label) const {
  JobKey secret;
  check_openssl(SSL_export_keying_material(handle_.get(), secret.data(), secret.size(),
                                           label.data(), label.size(), nullptr, 0,
                                           /*use_context=*/0) == 1);
  return secret;
}

}  // namespace tidemark::transport
