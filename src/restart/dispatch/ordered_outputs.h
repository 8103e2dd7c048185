// An OpenMP thread that has the turn writes to the standard output or error in a fixed order, so a
// replay repeats that write. Its record has no fixed position among those of the initial thread,
// and names the offset in the stream instead. Only the log after the last commit has such records.
#pragma once

#include <optional>

#include "restart/log/call.h"

namespace tidemark {

// For another thread than the initial one. Returns nothing unless `call` is such a write.
std::optional<long> try_run_ordered_output(const Call& call);
// Whether such a write is in progress, or a replay has not repeated one yet.
bool has_open_ordered_output();

// Covers the recording or replay of an output of the initial thread, which excludes such a write.
class InitialOutputScope {
 public:
  explicit InitialOutputScope(const Call& output);
  InitialOutputScope(const InitialOutputScope&) = delete;
  InitialOutputScope& operator=(const InitialOutputScope&) = delete;
  ~InitialOutputScope();
};

// Follows the loading of the records in a restored process.
void load_ordered_outputs();
// Precedes a live commit. Reports a divergence unless all loaded writes were repeated.
void check_ordered_outputs_repeated();

}  // namespace tidemark
