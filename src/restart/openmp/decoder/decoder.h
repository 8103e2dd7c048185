// The interface of the plugin tidemark/decoder.so, which decodes x86-64 code with Capstone.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemark {

// A LOCK CMPXCHG, CMPXCHG16B or XADD. Compilers keep no arithmetic flag across these.
struct AtomicSite {
  const uint8_t* address = nullptr;
  unsigned size = 0;
  // The offset of its RIP-relative displacement, or 0.
  unsigned displacement_offset = 0;
  bool is_compare_exchange = false;
};

using AtomicSiteCallback = void (*)(void* context, const AtomicSite& site);

// Calls `callback` for each site of the function at `code`. Returns false if its `size` bytes are
// not a sequence of known instructions.
extern "C" [[gnu::visibility("default")]] bool tidemark_decode_function(const uint8_t* code,
                                                                        size_t size,
                                                                        AtomicSiteCallback callback,
                                                                        void* context);

}  // namespace tidemark
