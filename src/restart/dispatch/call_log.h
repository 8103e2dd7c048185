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
#include "restart/log/library_scope.h"

namespace tidemark {

// The callbacks run inside the SIGSYS handler and a LibraryScope. The application may be inside
// malloc() or stdio.
struct CallLogOptions {
  // Precedes each live operation with an effect outside the process, on any application thread. It
  // returns once the backup has take_records(), and the locks that the rank holds are reserved.
  void (*replicate_records)() = nullptr;
  // These enclose an output whose effect a successor must tell from those of other ranks; see
  // output_locks.h. The second also returns only once the backup has take_records().
  void (*acquire_output_lock)(uint64_t key) = nullptr;
  void (*release_output_lock)() = nullptr;
  // The program's calls differ from the log. It must not return.
  void (*report_divergence)(const char* difference) = nullptr;
  // The replay fails for another reason, such as a missing file. It must not return.
  void (*report_replay_failure)(const char* reason) = nullptr;
  // The rank continues, but the job must not exit with status 0.
  void (*report_unverified_result)(const char* reason) = [](const char*) {};
  // The replay waits for something outside the job, and is not stuck.
  void (*report_progress)() = [] {};
  // These enclose system(), outside the SIGSYS handler; see shell_commands.h. The second returns
  // whether the standard streams are unused since the first.
  void (*begin_shell_command)() = nullptr;
  bool (*end_shell_command)() = nullptr;
  // Also traps RDTSC, and the calls of other libraries than the C library and the dynamic loader.
  bool is_strict = false;
  // The job has workers whose descriptors this process cannot see.
  bool has_other_hosts = true;
  // More records than this between two calls of take_records() make the log unreplayable.
  size_t max_pending_size_bytes = size_t{256} << 20;
  // How long a restore waits for a file lock. NFS frees those of a failed host after 90 s.
  std::chrono::seconds file_lock_timeout{300};
};

// These enclose the program's code before install_call_filter(), for find_host_dependency().
// `has_earlier_code` means that code has already run which no restart runs again.
void begin_setup_tracking(bool has_earlier_code);
void end_setup_tracking();
// Precedes prepare_images(), after which the library has descriptors from kFirstLibraryDescriptor.
// `channel_descriptors` is the list of kChannelVariable.
void track_initial_high_descriptors(const std::string& channel_descriptors);

// Call once, before the library starts threads, with handle_call_trap() installed. Returns why
// calls cannot be recorded, in which case nothing was changed. Recording begins with the first
// checkpoint.
[[nodiscard]] std::optional<std::string> install_call_filter(const CallLogOptions& options);

// The SIGSYS handler. It needs SA_SIGINFO | SA_NODEFER | SA_RESTART, an empty mask and no
// SA_ONSTACK, and must run outside any LibraryScope of the dispatcher. Cancellation unwinds it.
// Returns false if the filter did not raise the signal.
bool handle_call_trap(const siginfo_t& info, void* context);
// The SIGSEGV handler calls this first, and returns if it returns true.
bool handle_timestamp_fault(const siginfo_t& info, void* context);
// The handler of kSuspendSignal calls this first, for threads that had an alternate signal stack
// before install_call_filter(); see signal_stacks.h.
void enlarge_signal_stack(void* context);
// The handler of a timer with kLibraryTimerValue calls this outside its own LibraryScope. A sleep
// that the signal has ended then continues; any other such call is an unreproducible event.
void note_timer_interruption(const void* context);

// ---- Recording ----

// A prepare handler for pthread_atfork(). It must run before the one that locks the library's heap,
// because replicate_records allocates. Call it outside any LibraryScope, on any thread.
void announce_fork();
// The corresponding handler in the parent. No checkpoint is possible between the two.
void finish_fork();

// Logs and returns `value`, which is not negative. A replay gets the value that was logged with
// `label` instead, and the logged `text`, on the initial thread. Call it outside any LibraryScope.
long log_library_value(std::string_view label, long value, std::span<char> text = {});
// Precedes an operation of the library that a failure does not undo if `has_effect`. It then counts
// as an output. Call it outside any LibraryScope, on any thread.
void announce_library_effect(bool has_effect);

// These enclose an acquire with a timeout. The input log has its result only up to the last commit,
// but a later output may depend on it too. The first returns the recorded status, if the process
// is replaying the call; otherwise the second must follow. They do nothing on other threads.
std::optional<int> take_acquire_status(uint64_t lock_id);
void append_acquire_status(uint64_t lock_id, int status);

// Returns the records since its last call; loaded records are not among them. Thread-safe.
std::vector<std::byte> take_records();
// Ends the interval, once per commit and before take_records(). In replay it reports a failure
// unless the interval's records were consumed. Any application thread may call it.
void mark_commit();
// Precedes each wait for a grant, while no mutex is held; see handled_signals.h.
void repeat_signals_before_grant();
// Follows each grant of a lock or a barrier, on any thread.
void mark_grant();
// Counts the records for which is_binding() holds.
uint64_t get_binding_record_count();
// Names an operation since the last checkpoint that replay cannot repeat. Recording has then
// stopped, and the next checkpoint restores protection. Thread-safe.
std::optional<std::string> get_unreplayable_reason();
// Strict mode: names an event since the last checkpoint after which a detached replay may compute
// other values. A restored process does not know the events of its predecessor, whose checkpoint
// therefore must not count as reproducible.
std::optional<std::string> find_unreproducible_event();

// ---- Events ----

// How another thread that has run affects the next commit.
enum class ThreadRule {
  // The commit needs a checkpoint.
  strict,
  // It needs one unless all other threads become idle within 100 ms. A replay then trusts their
  // order, and compares the results.
  relaxed,
  // The recorded process has found them idle, so the call waits until they are.
  replay,
};

// Precedes each commit and grant, on the synchronizing thread. It makes four system calls per idle
// thread.
void check_other_threads(ThreadRule rule);
// Precedes the application's handler of a signal that the library's dispatcher has received.
void note_forwarded_signal(const siginfo_t& info);
// Whether an event has occurred that no replay may pass on its way to a commit. Thread-safe.
bool is_commit_checkpoint_required();
// Precedes save_call_state() if no replay can start from an earlier checkpoint after the next
// commit.
void clear_replay_events();
// Follows the release of the threads in a restored process. start_call_log() includes it.
void start_event_detection();

// ---- Messages after SIGTERM; see termination_outputs.h ----

// It holds from a handled SIGTERM to the next checkpoint. Async-signal-safe.
void set_terminating(bool is_terminating);
// Whether the calling thread's current output is one that a replay can add by itself.
bool is_in_termination_output();
// Precedes each commit and its checkpoint, on any thread.
void repeat_termination_outputs_before_commit();

// ---- Checkpoints ----

// A child prevents checkpoints until the program has waited for it, and any other descendant
// until it has exited; see descendants.h.
bool has_child_process();
// Whether such a process, or another thread's output, prevents a checkpoint until it ends.
bool is_unreplayable_operation_in_progress();
// Precedes the suspension. Syncs the open files. Returns why no checkpoint is possible now.
[[nodiscard]] std::optional<std::string> prepare_call_checkpoint();
// Saves the descriptors in memory, while the other threads are suspended. Returns why it cannot.
// Otherwise the new log begins here, so take_records() must have emptied the previous one.
[[nodiscard]] std::optional<std::string> save_call_state();
// The writable shared mappings that save_call_state() has found no other process to have.
std::span<const AddressRange> get_exclusive_mappings();
// Follows a successful checkpoint in the process that took it, after the release of its threads.
void start_call_log();
// The first file that the program has written on a file system local to this host. Thread-safe.
std::optional<std::string> find_host_local_file();
// Returns why another host may lack a file or a directory of the program. Thread-safe.
std::optional<std::string> find_host_dependency();
// The first 65,536 absolute paths that the program has opened for writing or renamed a file to,
// since install_call_filter() or with a descriptor that a checkpoint has saved. Thread-safe.
std::vector<std::string> get_written_paths();

// The bytes that the application has read from descriptor 0, and written to 1 and 2, since
// install_call_filter(). Replayed calls count. Thread-safe.
std::array<uint64_t, 3> get_stream_offsets();
// The standard input is a pipe of a wrapper, so a live read after a restore fails the replay.
void mark_wrapper_input();

// ---- Replay ----

enum class ReplayMode {
  // The process will continue the rank: it reopens files, and repeats writes that may be lost.
  // Writes to the standard output and error are repeated too; the node drops them by offset.
  attached,
  // Every result comes from the log, and no effect leaves the process. A call without a record is
  // a failure, and so is a clock reading in strict mode.
  detached,
  // The program does not run. It fails if an attached replay would not find the checkpoint's files.
  trial,
};

// Call in the restored process before the application's threads run. It reinstalls the filter,
// restores the descriptors and the clocks' origins, and loads the records. Each argument is the
// concatenation of results of take_records(), also across restarts: `committed_records` up to the
// rank's last commit, and `tail_records` after it. The tail counts up to its last output.
void restore_call_state(std::span<const std::byte> committed_records,
                        std::span<const std::byte> tail_records, ReplayMode mode);
// Whether the remaining records end inside an output under acquire_output_lock().
bool ends_in_locked_output();
// Follows the last commit of an attached replay, before which no asynchronous handler runs.
void end_signal_deferral();
// No checkpoint is possible while this holds.
bool has_unconsumed_records();

}  // namespace tidemark
