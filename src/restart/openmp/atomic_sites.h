// Finds the atomic instructions that compilers inline for OpenMP's reductions and `atomic`.
#pragma once

#include <vector>

#include "interpose/loaded_object.h"
#include "restart/openmp/decoder/decoder.h"

namespace tidemark {

// Returns the sites in the functions of the object's unwind table, by ascending address. It loads
// the plugin `decoder_path` for the duration of the call, unless no function has the bytes of a
// site. Throws std::runtime_error if a site could be missing.
std::vector<AtomicSite> find_atomic_sites(const LoadedObject& object, const char* decoder_path);

}  // namespace tidemark
