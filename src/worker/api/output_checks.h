// Ends the job if the poison of an undeclared cell reaches an output or a collective, also through
// copies in other memory. See journal/decisions/tile-checks.md.
#pragma once

#include "worker/tiles/tiled_arrays.h"

namespace tidemark {

// Call it once. `arrays` is never destroyed.
void start_output_checks(TiledArrays& arrays);

}  // namespace tidemark
