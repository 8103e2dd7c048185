// After a resume with another worker count, moves a tiled array to the new tiles. A region cannot
// be renamed, so the array moves to a temporary region and back. Each move frees its source at the
// barrier that commits it, so every snapshot and every restarted rank finds one complete copy.
#pragma once

#include "worker/tiles/tiling.h"

namespace tidemark {

// Both throw as Worker does. The second is collective, and for the synchronizing thread.
bool needs_redistribution(Worker& worker, const std::string& name, const Tiling& tiling,
                          ElementType element);
void redistribute_array(Worker& worker, const std::string& name, const Tiling& tiling,
                        ElementType element);

}  // namespace tidemark
