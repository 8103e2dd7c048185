// Finds the instructions RDRAND and RDSEED, which nothing can trap, in the program's code.
#pragma once

namespace tidemark {

// Precedes the suspension for a checkpoint. It scans only if a library was loaded or unloaded.
void scan_loaded_code();
// Notes an unreproducible event if the last scan has found such an instruction.
void record_untrappable_code();

}  // namespace tidemark
