// Connects tiled arrays with the synchronization calls and the fault handler. All functions are
// thread-safe, and end the job if the program has broken a declaration.
#pragma once

#include <ucontext.h>

namespace tidemark {

// Returns whether a thread has raised FE_INVALID with unknown operands since the first mapping of a
// checked array.
bool has_invalid_tile_operation();

bool has_tiled_array();

// While one exists, the regions have all writes to tiled arrays, and no window opens. At most one
// exists at a time.
class ClosedWindowScope {
 public:
  ClosedWindowScope(const char* function, bool has_invalid_operation);
  ClosedWindowScope(const ClosedWindowScope&) = delete;
  ~ClosedWindowScope();
};

// For the fault handler. Returns false if `address` is in no window.
bool handle_tile_fault(const void* address, bool is_known_write, ucontext_t& context);

}  // namespace tidemark
