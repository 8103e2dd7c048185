#pragma once

#include <cstdint>

namespace tidemark {

// When a primary sends its worker's diffs as residuals of stencil predictions.
enum class StencilPolicy : uint8_t { if_faster, always, never };

}  // namespace tidemark
