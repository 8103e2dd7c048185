// Adds the files that wrappers and subprocesses write on the host's own disk to the table of
// local_outputs.h, in a job on several hosts.
#pragma once

#include <string>
#include <vector>

#include "common/fields.h"

namespace tidemark {

// What subprocesses have done to that table.
struct OutputChanges {
  struct Change {
    std::string path;
    bool exists = false;
    // See LocalOutput.
    bool is_host_local = true;

    TIDEMARK_FIELDS(path, exists, is_host_local)
  };

  std::vector<Change> changes;
  // If it is not empty, it tells why a subprocess may have written other files.
  std::string gap_reason;

  TIDEMARK_FIELDS(changes, gap_reason)
};

// Updates the table unless a subprocess is running, and returns what it has changed.
OutputChanges collect_subprocess_outputs();
// For a replay that skips the subprocess. See is_record_omitted() for `is_omitted`.
void apply_output_changes(const OutputChanges& changes, bool is_omitted);
// Precedes mark_outputs_on_earlier_host(), and the reset of the tracer.
void record_uncollected_outputs();

// Precedes the creation of a process by the setup.
void trace_setup_subprocess();

}  // namespace tidemark
