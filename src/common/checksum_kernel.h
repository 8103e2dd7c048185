// Compiled once per instruction set, because Debian's static xxHash has no run-time dispatch. Uses
// no inline function with external linkage: the linker could select its AVX2 copy for all callers.
#pragma once

#define XXH_INLINE_ALL
#include <sys/uio.h>
#include <xxhash.h>

#include <cstdint>

namespace tidemark {

static uint64_t hash_pieces(const iovec* pieces, size_t piece_count, uint64_t seed) {
  if (piece_count == 1) return XXH3_64bits_withSeed(pieces->iov_base, pieces->iov_len, seed);
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset_withSeed(&state, seed);
  for (size_t index = 0; index < piece_count; ++index) {
    XXH3_64bits_update(&state, pieces[index].iov_base, pieces[index].iov_len);
  }
  return XXH3_64bits_digest(&state);
}

}  // namespace tidemark
