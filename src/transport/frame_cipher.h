// AES-128-GCM for one direction of one connection. See journal/decisions/encryption.md.
#pragma once

#include <openssl/ossl_typ.h>

#include <memory>
#include <span>

#include "transport/transport.h"

namespace tidemark::transport {

// As in TLS's record layer, the nonce is the index of a text, so a missing, repeated or reordered
// text fails its authentication. Both ends replace the key with a derived one at the same text.
// One thread at a time uses an object, either only to encrypt or only to decrypt.
class FrameCipher {
 public:
  static constexpr size_t kTagSize = 16;
  // AES-GCM is safe for about 390 GB per key (RFC 8446, section 5.5).
  static constexpr uint64_t kBytesPerKey = uint64_t{1} << 30;

  // No other object may ever encrypt with `secret`.
  explicit FrameCipher(const JobKey& secret, uint64_t bytes_per_key = kBytesPerKey);

  // Writes the ciphertext of the concatenated `pieces`, and then its tag, to `output`.
  void encrypt_pieces(std::span<const Bytes> pieces, std::byte* output);
  // Decrypts a ciphertext that ends with its tag. Returns false if it is not authentic; `text`
  // then has arbitrary contents.
  [[nodiscard]] bool decrypt_in_place(std::span<std::byte> text);

 private:
  void begin_text(bool is_encrypting);
  void transform_bytes(std::span<const std::byte> input, std::byte* output);

  JobKey secret_;
  uint64_t bytes_per_key_;
  // Starts at the limit, so that the first text derives a key.
  uint64_t key_usage_bytes_;
  uint64_t text_count_ = 0;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> handle_;
};

}  // namespace tidemark::transport
