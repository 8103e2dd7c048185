// TLS 1.3 with an external pre-shared key and an ephemeral key exchange (psk_dhe_ke in RFC 8446).
// The classes do no I/O. A session carries a few small messages, and keys the frames that follow.
#pragma once

#include <openssl/ossl_typ.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "transport/transport.h"

namespace tidemark::transport {

// The largest plaintext of one record.
inline constexpr size_t kMaxRecordSize = size_t{16} << 10;
// A record adds a header, a content type and an authentication tag to its plaintext.
inline constexpr size_t kRecordOverhead = 5 + 1 + 16;

enum class TlsRole : uint8_t { client, server };

// The settings of the sessions of one protocol. Immutable.
class TlsContext {
 public:
  // A handshake succeeds only between contexts with the same `key` and `protocol_name`.
  TlsContext(const JobKey& key, std::string_view protocol_name);

 private:
  friend class TlsSession;

  JobKey pre_shared_key_;
  std::shared_ptr<SSL_CTX> handle_;
};

// One end of a connection. One thread at a time uses it. It may outlive its context.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsRole role);
  TlsSession(const TlsSession&) = delete;

  // Both functions remove the bytes that they use from `input`, and use none beyond the last record
  // that they need.
  // Returns whether the handshake is complete, and the peer therefore has the key.
  bool advance_handshake(std::span<const std::byte>& input);
  // Decrypts at most one record, and keeps what exceeds `plaintext` for the next call. Returns the
  // size of the plaintext, or 0 if `input` is exhausted or the session has failed.
  size_t read_record(std::span<const std::byte>& input, std::span<std::byte> plaintext);

  // Appends one record to the output. `plaintext` has 1 to kMaxRecordSize bytes.
  void write_record(std::span<const std::byte> plaintext);
  // Returns the bytes that the caller has yet to send.
  std::span<const std::byte> get_output() const { return std::span(output_).subspan(sent_size_); }
  void consume_output(size_t size);

  // Returns a secret that both ends of this session, and of no other, derive from `label`.
  JobKey export_secret(std::string_view label) const;
  // Returns null unless the session has failed, after which it yields no plaintext.
  const char* get_error() const { return error_; }

 private:
  struct Callbacks;

  // Calls an OpenSSL function that reads from `input`, and returns whether it has succeeded.
  template <class Operation>
  bool call_with_input(std::span<const std::byte>& input, Operation operation);

  std::unique_ptr<SSL, void (*)(SSL*)> handle_;
  JobKey pre_shared_key_;
  // The input of the current call.
  std::span<const std::byte> input_;
  std::vector<std::byte> output_;
  size_t sent_size_ = 0;
  bool is_established_ = false;
  const char* error_ = nullptr;
};

}  // namespace tidemark::transport
