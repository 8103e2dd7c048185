#include "common/checksum.h"

#include "common/checksum_kernel.h"

namespace tidemark {

uint64_t compute_checksum(const iovec* pieces, size_t piece_count, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return compute_checksum_avx2(pieces, piece_count, seed);
#endif
  return hash_pieces(pieces, piece_count, seed);
}

}  // namespace tidemark
