// State of the process that the kernel keeps, and that an image of its memory therefore lacks.
#pragma once

#include <optional>
#include <string>

#include "restart/log/interface.h"

namespace tidemark {

// Each resource is one constinit object that is never destroyed, because exit handlers make system
// calls too. dispatch/process_resources.cpp lists them. Call the methods on the initial thread,
// while the other threads are suspended.
class ProcessResource {
 public:
  // Copies the state into memory, which the image then stores. Returns why that is not possible.
  [[nodiscard]] virtual std::optional<std::string> save_state() = 0;
  // Frees that copy, once the image has it. Other threads may run.
  virtual void discard_saved_state() {}
  // Recreates the state in a restored process, whose records are loaded, or fails the replay.
  virtual void restore_state(ReplayMode mode) = 0;

 protected:
  ~ProcessResource() = default;
};

}  // namespace tidemark
