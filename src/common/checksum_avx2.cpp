#include "common/checksum.h"
#include "common/checksum_kernel.h"

namespace tidemark {

uint64_t compute_checksum_avx2(const iovec* pieces, size_t piece_count, uint64_t seed) {
  return hash_pieces(pieces, piece_count, seed);
}

}  // namespace tidemark
