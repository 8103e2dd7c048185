// The program's own descriptors from kFirstLibraryDescriptor. The filter passes their calls, and no
// checkpoint has them, so the rank is unprotected while one is open.
#pragma once

#include <optional>
#include <string>

#include "restart/log/call.h"

namespace tidemark {

// Follows each successful call of the program, on any thread.
void track_high_descriptors(const Call& call, long result);
// Names such a descriptor, if one is open. The other threads are suspended.
std::optional<std::string> find_high_descriptor();

}  // namespace tidemark
