#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <cstdint>

namespace tidemark {

// XXH3 of the concatenation of `pieces`. The result does not depend on the processor.
uint64_t compute_checksum(const iovec* pieces, size_t piece_count, uint64_t seed);
// The same. Requires AVX2 on x86-64.
uint64_t compute_checksum_avx2(const iovec* pieces, size_t piece_count, uint64_t seed);

inline uint64_t compute_checksum(const void* data, size_t size, uint64_t seed) {
  const iovec piece{const_cast<void*>(data), size};
  return compute_checksum(&piece, 1, seed);
}

}  // namespace tidemark
