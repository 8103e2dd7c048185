#include "etcd/client/crypto.h"

#include <fmt/format.h>
#include <openssl/rand.h>

#include "common/check.h"

namespace tidemark::etcd {

std::string create_nonce() {
  uint64_t value = 0;
  TIDEMARK_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof(value)) == 1);
  return fmt::format("{:016x}", value);
}

}  // namespace tidemark::etcd
