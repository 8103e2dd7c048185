// The call log of a build without process images: it is never installed.
#include "restart/dispatch/call_log.h"
#include "restart/files/undo_interface.h"
#include "restart/process/descendants.h"
#include "restart/threads/initial_thread_scope.h"

namespace tidemark {
namespace {

constexpr const char* kReason = "this build cannot record system calls";

}  // namespace

std::optional<std::string> install_call_filter(const CallLogOptions&, const RankDirectories&) {
  return kReason;
}
bool handle_call_trap(const siginfo_t&, void*) { return false; }
bool handle_timestamp_fault(const siginfo_t&, void*) { return false; }
std::vector<std::byte> take_records() { return {}; }
void announce_fork() {}
void finish_fork() {}
void trace_command() {}
bool is_subprocess_of_rank() { return false; }
void trace_setup_subprocesses(bool) {}
void begin_phase_tracking() {}
void continue_phase_tracking(PhaseOutputs) {}
std::optional<PhaseOutputs> take_changed_phase_outputs() { return std::nullopt; }
std::optional<std::string> find_lost_phase_outputs() { return std::nullopt; }
void begin_setup_tracking(bool) {}
void end_setup_tracking() {}
void record_displaced_call(long, const SystemCallArguments&) {}
void record_displaced_gap() {}
void set_path_use_table(PathUseTable*, Rank) {}
std::optional<std::string> find_directory_warning() { return std::nullopt; }
bool is_log_stopped_for_subprocess() { return false; }
bool take_new_digests() { return false; }
std::optional<std::string> find_host_dependency() { return std::nullopt; }
void check_local_outputs(bool) {}
std::optional<LocalOutputReport> take_local_output_report() { return std::nullopt; }
SampleOutput select_phase_output(const PhaseOutputs&) { return {}; }
void track_initial_high_descriptors(const std::string&) {}
void set_restored_paths(const std::vector<std::string>&) {}
void forbid_file_lock_waits() {}
void allow_file_lock_waits() {}
bool ends_in_locked_output() { return false; }
void record_timer_interruption(const void*) {}
long log_library_value(std::string_view, long value, std::span<char>) { return value; }
void announce_library_effect(bool) {}
std::optional<int> take_acquire_status(uint64_t) { return std::nullopt; }
void append_acquire_status(uint64_t, int) {}
void enlarge_signal_stack(void*) {}
void record_forwarded_signal(const siginfo_t&) {}
void end_signal_deferral() {}
bool has_child_process() { return false; }
bool is_unreplayable_operation_in_progress() { return false; }
void mark_commit() {}
void mark_grant() {}
void repeat_signals_before_grant() {}
void advance_synchronization_position() {}
uint64_t get_binding_record_count() { return 0; }
std::optional<std::string> get_unreplayable_reason() { return kReason; }
std::optional<std::string> find_unreproducible_event() { return kReason; }
void check_other_threads(ThreadRule) {}
bool has_other_threads() { return true; }
void prepare_threads(bool, unsigned) {}
unsigned get_team_core_count() { return 1; }
bool take_region_activity() { return false; }
bool has_region_activity() { return false; }
unsigned get_passed_audit_count() { return 0; }
void record_passed_audit() {}
void require_region_checkpoint() {}
void record_failed_audit() {}
bool handle_atomic_trap(const siginfo_t&, void*) { return false; }
bool handle_parking_signal(const siginfo_t&) { return false; }
bool is_commit_checkpoint_required() { return false; }
std::optional<std::string> get_commit_checkpoint_reason() { return std::nullopt; }
InitialThreadScope::InitialThreadScope(bool) {}
InitialThreadScope::~InitialThreadScope() = default;
void run_on_initial_thread(const std::function<void()>& function) { function(); }
bool handle_initial_thread_request(const siginfo_t&, const void*) { return false; }
void clear_replay_events() {}
void start_event_detection() {}
std::optional<std::string> prepare_call_checkpoint() { return kReason; }
std::optional<std::string> save_call_state(bool) { return kReason; }
std::span<const AddressRange> get_exclusive_mappings() { return {}; }
void release_signals_before_commit() {}
void start_call_log() {}
std::optional<std::string> find_host_local_file() { return std::nullopt; }
std::vector<std::string> get_written_paths() { return {}; }
std::array<uint64_t, 3> get_stream_offsets() { return {}; }
void mark_wrapper_input() {}
void mark_consumed_input() {}
void set_present_job(const PresentJob&) {}
void configure_undo_journal(const UndoJournalOptions&) {}
void record_barrier_arrival() {}
std::string format_used_paths() { return {}; }
void mark_future_descendants() {}
void restore_call_state(std::span<const std::byte>, std::span<const std::byte>, ReplayMode) {}
bool has_unconsumed_records() { return false; }

}  // namespace tidemark
