// Adds the files that wrappers and subprocesses write on the host's own disk to the table of
// local_outputs.h, in a job on several hosts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/fields.h"

namespace tidemark {

// What subprocesses have done to that table.
struct OutputChanges {
  struct Change {
    std::string path;
    bool exists = false;
    // See LocalOutput.
    bool is_host_local = true;

    // For a replay: the permissions and the contents of a small regular file.
    uint32_t permissions = 0;
    std::optional<Bytes> contents;

    TIDEMARK_FIELDS(path, exists, is_host_local, permissions, contents)
  };

  std::vector<Change> changes;
  // If it is not empty, it tells why a subprocess may have written other files.
  std::string gap_reason;

  TIDEMARK_FIELDS(changes, gap_reason)
};

// Updates the table unless a subprocess is running, and returns what it has changed.
OutputChanges collect_subprocess_outputs();
// Adds the contents of the files, up to 1 MiB in all.
void add_output_contents(OutputChanges& changes);
// For a replay that skips the subprocess. See is_record_omitted() for `is_omitted`.
void apply_output_changes(const OutputChanges& changes, bool is_omitted);
// Precedes mark_outputs_on_earlier_host(), and the reset of the tracer.
void record_uncollected_outputs();

// For a process that has loaded the library. It takes the changes that its wrappers have made.
void take_command_changes();
// Whether the wrappers are still traced, as far as this process knows.
bool has_command_tracer();
bool is_command_tracer(int process_id);
// For one that exits without tdm_init_worker. It passes its outputs on to the rank's process, with
// its open files if `has_open_outputs`.
void return_command_changes(bool has_open_outputs);
// For the rank's process.
void end_command_trace();

// Precedes the creation of a process by the setup.
void trace_setup_subprocess();

}  // namespace tidemark
