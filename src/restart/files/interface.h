// The functions of the layer `files` that the worker calls. The rules of call_log.h apply.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "common/local_output_report.h"
#include "common/path_use_table.h"
#include "common/phase_outputs.h"
#include "common/posix.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

// For a process that executes the job's command next. Its changes of files, and those of its
// descendants, are traced until one of them calls end_setup_tracking(), except for a process
// after its begin_setup_tracking().
void trace_command();
// Whether the caller is a traced subprocess of a process that has called end_setup_tracking().
bool is_subprocess_of_rank();
// These enclose the program's code before install_call_filter(), for find_host_dependency().
// `has_earlier_code` means that code has already run which no restart runs again.
void begin_setup_tracking(bool has_earlier_code);
void end_setup_tracking();
// For a second start on another host than the first. The rank's paths are then checked as after a
// restore there. The first precedes each system call until install_call_filter(), or else the
// second says that later ones are missing. They make no system call, and are async-signal-safe.
void record_displaced_call(long number, const SystemCallArguments& arguments);
void record_displaced_gap();
// Precedes install_call_filter() and each restore. `table` is null in a detached replay, and
// otherwise stays mapped until the process ends.
void set_path_use_table(PathUseTable* table, Rank rank);
// Returns true once whenever the node has hashes of common files for the next checkpoint to store.
bool take_new_digests();
// Returns why another host may lack a file or a directory of the program. Thread-safe.
std::optional<std::string> find_host_dependency();
// Returns how the first working directory makes a restart on another host unverified, as in "uses
// /work, which ...". There is then a host dependency too.
std::optional<std::string> find_directory_warning();
// Marks the result as unverified if the rank has left an output on an earlier host; see
// local_outputs.h. One with a copy is created if `is_exiting`. One in a common directory counts
// only if `is_exiting`, because the rank may replace it until then. Precedes each commit and a
// successful exit. Thread-safe.
void check_local_outputs(bool is_exiting);
// Follows check_local_outputs() in a live process. Returns nothing if the last report of this
// process still holds. Thread-safe.
std::optional<LocalOutputReport> take_local_output_report();
// Under RestartMode::phases, these find the rank's outputs on this host's own disk, as far as it
// and its subprocesses are observed through the C library. The first follows
// begin_setup_tracking(), and the second end_setup_tracking(). The others do nothing without them,
// and are thread-safe.
void begin_phase_tracking();
void continue_phase_tracking(PhaseOutputs earlier_outputs);
// Precedes each commit. Returns the outputs if they have changed, or the rank has restarted.
std::optional<PhaseOutputs> take_changed_phase_outputs();
SampleOutput select_phase_output(const PhaseOutputs& outputs);
// For a successful exit. Returns why the result is unverified if an output is on an earlier host.
std::optional<std::string> find_lost_phase_outputs();
// The writable shared mappings that save_call_state() has found no other process to have.
std::span<const AddressRange> get_exclusive_mappings();
// Whether the remaining records end inside an output under acquire_output_lock().
bool ends_in_locked_output();

}  // namespace tidemark
