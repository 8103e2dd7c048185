#pragma once

#include "common/pages.h"

namespace tidemark {

// The library's addresses from --base-address on, in parts of kAddressSpaceSize: the regions, the
// windows of tiled arrays, and the two aliases of those. Only what is mapped counts against limits.
inline constexpr size_t kReservedAddressSize = 4 * kAddressSpaceSize;

}  // namespace tidemark
