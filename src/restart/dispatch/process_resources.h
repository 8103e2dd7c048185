// Saves and restores every ProcessResource.
#pragma once

#include <optional>
#include <string>

#include "restart/log/interface.h"

namespace tidemark {

// Returns why a resource cannot be saved.
[[nodiscard]] std::optional<std::string> save_resources();
void discard_saved_resources();
void restore_resources(ReplayMode mode);

}  // namespace tidemark
