// Records the system calls and clock readings of the application's initial thread, and replays them
// in a restored process so that each output happens once. See journal/decisions/call-log.md.
//
// Checkpoint:  prepare_call_checkpoint(); suspend threads; save_call_state(); save the image;
//              release threads; start_call_log().
// Restore:     save_image() returns again; restore_call_state(); release threads;
//              start_event_detection().
// Commit:      mark_commit(), live and in replay; when live, take_records() for the input log.
//
// Call everything inside a LibraryScope, and on the initial thread unless a comment says otherwise.
#pragma once

#include <array>
#include <chrono>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/posix.h"
#include "restart/descriptors/interface.h"
#include "restart/files/interface.h"
#include "restart/log/interface.h"
#include "restart/openmp/interface.h"
#include "restart/process/interface.h"
#include "restart/signals/interface.h"
#include "restart/threads/interface.h"

namespace tidemark {

// Call once, before the library starts threads, with handle_call_trap() installed. Returns why
// calls cannot be recorded, in which case nothing was changed. Recording begins with the first
// checkpoint.
[[nodiscard]] std::optional<std::string> install_call_filter(
    const CallLogOptions& options, const RankDirectories& directories = {});

// Follows begin_setup_tracking(). The files that the subprocesses of the setup write on this host's
// disk then count as the rank's outputs. A process that gets no call filter needs
// `continues_after_setup`.
void trace_setup_subprocesses(bool continues_after_setup);

// The SIGSYS handler. It needs SA_SIGINFO | SA_NODEFER | SA_RESTART, an empty mask and no
// SA_ONSTACK, and must run outside any LibraryScope of the dispatcher. Cancellation unwinds it.
// Returns false if the filter did not raise the signal.
bool handle_call_trap(const siginfo_t& info, void* context);
// The handler of a timer with kLibraryTimerValue calls this outside its own LibraryScope. A sleep
// that the signal has ended then continues; any other such call is an unreproducible event.
void record_timer_interruption(const void* context);

// ---- Recording ----

// A prepare handler for pthread_atfork(). It must run before the one that locks the library's heap,
// because replicate_records allocates. Call it outside any LibraryScope, on any thread.
void announce_fork();
// The corresponding handler in the parent. No checkpoint is possible between the two.
void finish_fork();

// Precedes an operation of the library that a failure does not undo if `has_effect`. It then counts
// as an output. Call it outside any LibraryScope, on any thread.
void announce_library_effect(bool has_effect);

// Returns the records since its last call; loaded records are not among them. Thread-safe.
std::vector<std::byte> take_records();
// Ends the interval, once per commit and before take_records(). In replay it reports a failure
// unless the interval's records were consumed. Any application thread may call it.
void mark_commit();
// Follows each grant of a lock or a barrier, on any thread.
void mark_grant();
// Counts the records for which is_binding() holds.
uint64_t get_binding_record_count();
// Names an operation since the last checkpoint that replay cannot repeat. Recording has then
// stopped, and the next checkpoint restores protection. Thread-safe.
std::optional<std::string> get_unreplayable_reason();
// Names an event since the last checkpoint after which a detached replay may compute other values.
// Only strict mode detects all; second threads and signal handlers always count.
// A restored process does not know the events of its predecessor, whose checkpoint
// therefore must not count as reproducible.
std::optional<std::string> find_unreproducible_event();

// ---- Events ----

// Precedes the application's handler of a signal that the library's dispatcher has received.
void record_forwarded_signal(const siginfo_t& info);
// Precedes save_call_state() if no replay can start from an earlier checkpoint after the next
// commit.
void clear_replay_events();
// Follows the release of the threads in a restored process. start_call_log() includes it.
void start_event_detection();

// ---- Checkpoints ----

// Whether such a process, or another thread's output, prevents a checkpoint until it ends.
bool is_unreplayable_operation_in_progress();
// Precedes the suspension. Syncs the open files. Returns why no checkpoint is possible now.
[[nodiscard]] std::optional<std::string> prepare_call_checkpoint();
// Saves the descriptors in memory, while the other threads are suspended. Returns why it cannot.
// Otherwise the new log begins here, so take_records() must have emptied the previous one.
// If `is_inside_interval`, no output precedes the selection of this checkpoint.
[[nodiscard]] std::optional<std::string> save_call_state(bool is_inside_interval = false);
// Follows a successful checkpoint in the process that took it, after the release of its threads.
void start_call_log();
// The first file that the program has written on a file system local to this host. Thread-safe.
std::optional<std::string> find_host_local_file();

// The bytes that the application has read from descriptor 0, and written to 1 and 2, since
// install_call_filter(). Replayed calls count. Thread-safe.
std::array<uint64_t, 3> get_stream_offsets();
// The standard input is a pipe of a wrapper, so a live read after a restore fails the replay.
void mark_wrapper_input();

// ---- Replay ----

// Call in the restored process before the application's threads run. It reinstalls the filter,
// restores the descriptors and the clocks' origins, and loads the records. Each argument is the
// concatenation of results of take_records(), also across restarts: `committed_records` up to the
// rank's last commit, and `tail_records` after it. The tail counts up to its last output.
void restore_call_state(std::span<const std::byte> committed_records,
                        std::span<const std::byte> tail_records, ReplayMode mode);
// No checkpoint is possible while this holds.
bool has_unconsumed_records();

}  // namespace tidemark
