// Random nonces. Thread-safe.
#pragma once

#include <cstddef>
#include <string>

#include "transport/crypto.h"

namespace tidemark::etcd {

// 16 hexadecimal digits.
inline constexpr size_t kNonceSize = 16;
std::string create_nonce();

}  // namespace tidemark::etcd
