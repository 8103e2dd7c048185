// The functions of the layer `log` that the worker calls. The rules of call_log.h apply.
#pragma once

#include <chrono>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "restart/log/library_scope.h"
#include "restart/log/record_memory.h"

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
  // Returns whether every backup has a checkpoint of this moment, and again true in each process
  // that restores it. It runs outside a LibraryScope; see interval_checkpoints.h.
  bool (*take_interval_checkpoint)() = nullptr;
  // Whether the rank has taken no checkpoint since its resume from a snapshot.
  bool (*needs_first_checkpoint)() = [] { return false; };
  // Precedes the application's receipt of another process's SIGTERM, with all signals blocked. It
  // may end the process if `is_replayable`.
  void (*accept_termination)(bool is_replayable) = [](bool) {};
  // Provides the memory in which a restored process keeps its records.
  RecordMapper map_record_memory = map_anonymous_memory;
  // A restored process has the user, the capabilities and the root directory of such a node.
  int node_process_id = 0;
  // The filter passes madvise() for these addresses.
  uint64_t shared_base_address = 0;
  // Also traps RDTSC, and the calls of other libraries than the C library and the dynamic loader.
  bool is_strict = false;
  // The job has workers whose descriptors this process cannot see.
  bool has_other_hosts = true;
  // See --max-replay-time.
  std::chrono::milliseconds max_replay_time{};
  // The size of the records between two calls of take_records(); see hashed_reads.h.
  size_t max_pending_size_bytes = size_t{256} << 20;
  // How long a restore waits for a file lock. NFS frees those of a failed host after 90 s.
  std::chrono::seconds file_lock_timeout{300};
};

// The directories that a rank may also use on another host; see paths/path_classifier.h.
struct RankDirectories {
  // Its private TMPDIR. It may be empty or absent.
  std::string scratch_directory;
  std::vector<std::string> common_directories;
};

// The job in which a process runs. Several jobs can descend from one snapshot, and its images then
// name the same TMPDIR in all of them.
struct PresentJob {
  // These two are as in SharedNodeState.
  uint64_t job_id = 0;
  uint64_t snapshot_directory_id = 0;
  // The node's RestartOptions::scratch_root.
  std::string scratch_root;
  // The process is restored from the snapshot of an earlier job.
  bool is_resuming = false;

  bool operator==(const PresentJob&) const = default;
};
// Precedes install_call_filter(), and restore_call_state() in each restored process.
void set_present_job(const PresentJob& job);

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

// The SIGSEGV handler calls this first, and returns if it returns true.
bool handle_timestamp_fault(const siginfo_t& info, void* context);
// Logs and returns `value`, which is not negative. A replay gets the value that was logged with
// `label` instead, and the logged `text`, on the initial thread. Call it outside any LibraryScope.
long log_library_value(std::string_view label, long value, std::span<char> text = {});

// These enclose an acquire with a timeout. The input log has its result only up to the last commit,
// but a later output may depend on it too. The first returns the recorded status, if the process
// is replaying the call; otherwise the second must follow. They do nothing on other threads.
std::optional<int> take_acquire_status(uint64_t lock_id);
void append_acquire_status(uint64_t lock_id, int status);

// Whether an event has occurred that no replay may pass on its way to a commit. Thread-safe.
bool is_commit_checkpoint_required();
// The first such event.
std::optional<std::string> get_commit_checkpoint_reason();
// Whether a successor can continue, unverified, although the log has an unreplayable reason.
bool is_log_stopped_for_subprocess();

}  // namespace tidemark
