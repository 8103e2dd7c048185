#include "transport/frame_cipher.h"

#include <openssl/evp.h>

#include "transport/crypto.h"

namespace tidemark::transport {

FrameCipher::FrameCipher(const JobKey& secret, uint64_t bytes_per_key)
    : secret_(secret),
      bytes_per_key_(bytes_per_key),
      key_usage_bytes_(bytes_per_key),
      handle_(check_openssl(EVP_CIPHER_CTX_new()), EVP_CIPHER_CTX_free) {}

void FrameCipher::begin_text(bool is_encrypting) {
  if (key_usage_bytes_ >= bytes_per_key_) {
    const JobKey key = derive_key(secret_, "frame key");
    secret_ = derive_key(secret_, "next frame secret");
    check_openssl(EVP_CipherInit_ex(handle_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr,
                                    is_encrypting));
    key_usage_bytes_ = 0;
  }
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &text_count_, sizeof text_count_);
  ++text_count_;
  key_usage_bytes_ += kTagSize;
  check_openssl(
      EVP_CipherInit_ex(handle_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encrypting));
}

void FrameCipher::transform_bytes(std::span<const std::byte> input, std::byte* output) {
  // OpenSSL takes a null input for the end of the text.
  if (input.empty()) return;
  int output_size = 0;
  check_openssl(EVP_CipherUpdate(handle_.get(), reinterpret_cast<unsigned char*>(output),
                                 &output_size, reinterpret_cast<const unsigned char*>(input.data()),
                                 static_cast<int>(input.size())));
  key_usage_bytes_ += input.size();
}

void FrameCipher::encrypt_pieces(std::span<const Bytes> pieces, std::byte* output) {
  begin_text(true);
  for (const Bytes& piece : pieces) {
    transform_bytes(piece.get_view(), output);
    output += piece.size();
  }
  int size = 0;
  check_openssl(EVP_CipherFinal_ex(handle_.get(), reinterpret_cast<unsigned char*>(output), &size));
  check_openssl(EVP_CIPHER_CTX_ctrl(handle_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, output) == 1);
}

bool FrameCipher::decrypt_in_place(std::span<std::byte> text) {
  begin_text(false);
  transform_bytes(text.first(text.size() - kTagSize), text.data());
  auto* tag = reinterpret_cast<unsigned char*>(text.last(kTagSize).data());
  check_openssl(EVP_CIPHER_CTX_ctrl(handle_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1);
  int size = 0;
  return EVP_CipherFinal_ex(handle_.get(), tag, &size) == 1;
}

}  // namespace tidemark::transport
