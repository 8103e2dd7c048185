#include "restart/openmp/parallel_regions.h"

#include <climits>
#include <utility>

#include "common/checkpoint_causes.h"
#include "restart/image/process_image.h"
#include "restart/image/thread_state.h"
#include "restart/log/log_state.h"
#include "restart/log/strict_mode.h"
#include "restart/openmp/interface.h"
#include "restart/openmp/pool_parking.h"
#include "restart/openmp/static_schedule.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// A synchronization function inside a region waits this long for the team's other threads.
constexpr unsigned kTeamTimeoutMs = 100;
// After a timeout, a doubling number of such calls does not wait.
constexpr unsigned kMaxSkippedWaitCount = 1024;
// The recorded process has passed each wait that precedes a commit, but its replay may be slower.
constexpr unsigned kRestoredTimeoutFactor = 12;

// Only the initial thread changes it, except where a member is atomic.
struct Pool {
  // Of the current or last outermost region.
  RegionBody body{};
  uint64_t first_phase = 0;
  std::atomic<bool> traps_timestamps = false;
  // The C library's identifiers, which a restore keeps, by index in the last team that had it.
  std::array<std::atomic<int>, kMaxTeamSize> thread_ids{};
  // The runtime is starting that region.
  bool is_starting_team = false;
  std::atomic<bool> is_in_barrier = false;
  int max_team_size = 0;
  // GNU's runtime ends the threads that a smaller team does not need. Whether a later thread reuses
  // such a thread's stack depends on timing.
  bool has_smaller_team = false;
  // LLVM's runtime lends the threads of the pool to the regions of other threads.
  std::atomic<bool> has_foreign_region = false;
  std::atomic<bool> has_activity = false;
  std::atomic<bool> has_failed_audit = false;
  std::atomic<unsigned> passed_audit_count = 0;
  // The size of the last team whose threads may be spinning, or 0.
  int spinning_team_size = 0;
  unsigned remaining_skip_count = 0;
  unsigned next_skip_count = 0;
  bool is_prepared = false;
  unsigned core_count = 0;
  const char* installation_error = nullptr;
  // Never destroyed.
  std::vector<AddressRange>* patched_code = nullptr;
};

struct ThreadRole {
  // In the outermost region, or -1.
  int index = -1;
  int team_size = 0;
  // The number of RegionScope objects other than the outermost one.
  int nesting_depth = 0;
  // Of the outermost region. The flag describes the last one.
  uint64_t work_share_count = 0;
  bool is_work_share_fixed = false;
  // These are 0 unless the thread belongs to the pool.
  int original_id = 0;
  int process_id = 0;
};

constinit Pool pool;
[[gnu::tls_model("initial-exec")]] constinit thread_local ThreadRole role;

void update_pool_thread() {
  if (std::exchange(role.process_id, log_state.process_id) != log_state.process_id) {
    role.original_id = read_own_original_id();
    // A restored thread has the variable of the trap, but not the trap.
    set_timestamp_trap(false);
  }
  if (pool.thread_ids[role.index] != role.original_id)
    pool.thread_ids[role.index] = role.original_id;
  set_timestamp_trap(pool.traps_timestamps);
}

void begin_member_phase(uint64_t phase) {
  if (role.index != 0) {
    update_pool_thread();
  } else if (role.team_size > 1 && (pool.spinning_team_size == 0 || !pool.has_activity)) {
    pool.spinning_team_size = role.team_size;
    pool.has_activity = true;
  }
  begin_phase(phase, role.index, role.team_size);
}

void finish_team_start() {
  pool.is_starting_team = false;
  pool.has_smaller_team |= role.team_size > 1 && role.team_size < pool.max_team_size;
  pool.max_team_size = std::max(pool.max_team_size, role.team_size);
  set_timestamp_trap(pool.traps_timestamps && !log_state.unreproducible_reason.is_set());
}

void run_member(void* /*data*/) {
  role.team_size = query_runtime<"omp_get_num_threads">();
  if (role.team_size > kMaxTeamSize) {
    abandon_order("a team has over 1024 threads");
    if (is_recorded_thread) pool.is_starting_team = false;
    pool.has_foreign_region = true;
    return pool.body.function(pool.body.data);
  }
  role.index = query_runtime<"omp_get_thread_num">();
  role.work_share_count = 0;
  if (role.index == 0) finish_team_start();
  begin_member_phase(pool.first_phase);
  pool.body.function(pool.body.data);
  end_static_loop();
  if (role.index == 0) release_parked_threads();
  finish_phase();
  role.index = -1;
}

bool can_nested_region_have_threads() {
  return query_runtime<"omp_get_active_level">() < query_runtime<"omp_get_max_active_levels">();
}

bool is_initial_member() { return role.index == 0 && is_in_outermost_region(); }

void wait_for_live_team() {
  // A second abandon_order() would follow the commit checkpoint, and affect the next phases.
  if (!is_phase_ordered()) return;
  const bool may_wait = pool.remaining_skip_count == 0;
  if (wait_for_team(may_wait ? kTeamTimeoutMs : 0)) {
    pool.remaining_skip_count = pool.next_skip_count = 0;
    return;
  }
  // A late thread keeps its turns, because a pause or a busy host can make any thread late.
  if (is_awaited_by_team()) {
    abandon_order("a thread needed its turn during a synchronization function");
  } else {
    require_commit_checkpoint(
        FixedMessage("an OpenMP thread computed during a synchronization function"));
  }
  if (may_wait) {
    pool.remaining_skip_count = pool.next_skip_count;
    pool.next_skip_count = std::min(2 * pool.next_skip_count + 1, kMaxSkippedWaitCount);
  } else {
    --pool.remaining_skip_count;
  }
}

void park_pool() {
  // An unwrapped function would wait for the parked threads.
  if (!is_pool_quiescent() || was_order_ever_abandoned()) return;
  const int team_size = std::exchange(pool.spinning_team_size, 0);
  // A spare core serves the commit, and parking would only delay the next region.
  if (std::cmp_less(team_size, pool.core_count)) return;
  for (int index = 1; index < team_size; ++index) {
    if (const int id = pool.thread_ids[index]) park_thread(translate_thread_id(id));
  }
}

void report_pool_events() {
  if (const char* cause = take_disorder_cause()) {
    require_commit_checkpoint(FixedMessage("{}{}", kUnorderedThreadsPrefix, cause));
  }
  if (!pool.has_activity) return;
  if (pool.has_failed_audit) require_region_checkpoint();
  // No audit could pass this event, so the regions after it have a new checkpoint.
  if (log_state.unreproducible_reason.is_set()) {
    require_commit_checkpoint(FixedMessage("{}", log_state.unreproducible_reason.get_text()));
  }
}

}  // namespace

bool prepare_regions(const RuntimeWrappers& wrappers) {
  pool.patched_code = new std::vector<AddressRange>;
  return wrappers.find_originals<"omp_get_thread_num", "omp_get_num_threads", "omp_get_level",
                                 "omp_get_active_level", "omp_get_max_active_levels">() &&
         query_runtime<"omp_get_level">() == 0;
}

void activate_regions(unsigned core_count) {
  pool.core_count = core_count;
  pool.is_prepared = true;
}

void set_installation_error(const char* reason) { pool.installation_error = reason; }
const char* get_installation_error() { return pool.installation_error; }

void add_patched_code(AddressRange range) { pool.patched_code->push_back(range); }

bool is_patched_code(const void* address) {
  return std::ranges::any_of(*pool.patched_code, [&](AddressRange range) {
    return range.contains(reinterpret_cast<uintptr_t>(address));
  });
}

RegionScope::RegionScope(RegionBody body, const void* code_address) : body_(body) {
  if (!is_patched_code(code_address)) abandon_order("tdm_init_worker preceded a library's loading");
  is_outermost_ = role.index < 0 && is_recorded_thread && query_runtime<"omp_get_level">() == 0;
  if (is_outermost_) {
    release_parked_threads();
    pool.body = std::exchange(body_, {run_member, nullptr});
    pool.first_phase = get_phase() + 1;
    reset_work_shares();
    pool.traps_timestamps = is_timestamp_trapped();
    pool.is_starting_team = true;
    return;
  }
  ++role.nesting_depth;
  if (!can_nested_region_have_threads()) return;
  if (role.index < 0) pool.has_foreign_region = true;
  abandon_order("a region is nested, or belongs to a second thread");
}

RegionScope::~RegionScope() { role.nesting_depth -= !is_outermost_; }

bool is_in_outermost_region() {
  return role.index >= 0 && role.nesting_depth == 0 && query_runtime<"omp_get_level">() == 1;
}

int get_nesting_depth() { return role.nesting_depth; }

bool begin_fixed_work_share() {
  if (!is_in_outermost_region()) return false;
  return role.is_work_share_fixed = begin_work_share(++role.work_share_count);
}

long begin_single_block(RuntimeHandler original, const RuntimeArguments& arguments) {
  return begin_fixed_work_share() ? role.index == 0 : original(arguments);
}

long end_single_block(RuntimeHandler original, const RuntimeArguments& arguments) {
  return is_in_outermost_region() && role.is_work_share_fixed ? 0 : original(arguments);
}

long run_barrier(RuntimeHandler barrier, const RuntimeArguments& arguments) {
  if (role.index == 0) {
    release_parked_threads();
    pool.traps_timestamps = is_timestamp_trapped();
  }
  // In an unordered phase, the barrier may run tasks.
  if (finish_phase() && role.index == 0) pool.is_in_barrier = true;
  const long result = barrier(arguments);
  if (role.index == 0) pool.is_in_barrier = false;
  begin_member_phase(get_phase() + 1);
  return result;
}

void check_pool(bool is_replay) {
  if (is_initial_member() && role.team_size > 1) {
    if (is_replay) {
      wait_for_team(UINT_MAX);
    } else {
      wait_for_live_team();
    }
  }
  if (!is_replay || log_state.is_detached) report_pool_events();
  if (!is_replay) return park_pool();
  // If this replay differs at its next commit, the count is never used.
  if (take_region_activity()) record_passed_audit();
}

bool check_pool_before_output() {
  report_pool_events();
  return role.index == 0 && role.team_size > 1 && is_phase_ordered();
}

bool is_pool_quiescent() {
  if (!pool.is_prepared || pool.has_foreign_region || !is_recorded_thread) return false;
  return role.index < 0 ? query_runtime<"omp_get_level">() == 0
                        : is_initial_member() && wait_for_team(0);
}

bool is_pool_thread(int thread_id) {
  return std::ranges::any_of(pool.thread_ids, [&](int original_id) {
    return original_id != 0 && translate_thread_id(original_id) == thread_id;
  });
}

bool is_starting_pool_threads() {
  return is_recorded_thread && pool.is_starting_team && !pool.has_smaller_team &&
         !pool.has_foreign_region;
}

bool record_possible_pool_thread() {
  if (!pool.is_prepared) return false;
  if (is_starting_pool_threads()) {
    // The new thread would inherit the trap without its variable.
    set_timestamp_trap(false);
    return true;
  }
  // The new thread may get the identifier of an ended one.
  std::ranges::fill(pool.thread_ids, 0);
  return false;
}

bool is_initial_thread_in_barrier() { return pool.is_in_barrier; }

void resume_ordered_regions() {
  // No replay from this checkpoint repeats the earlier regions.
  pool.has_activity = false;
  if (log_state.is_restored) turn_timeout_factor = kRestoredTimeoutFactor;
  // If a second thread has asked for the checkpoint, that thread may be in the next phase.
  resume_order(get_phase() + (role.index < 0 || needs_turn ? 1 : 2));
}

bool is_on_pool_thread() { return role.original_id != 0; }

unsigned get_team_core_count() { return std::max(pool.core_count, 1U); }

bool take_region_activity() { return pool.has_activity.exchange(false); }

bool has_region_activity() { return pool.has_activity; }

unsigned get_passed_audit_count() { return pool.passed_audit_count; }

void record_passed_audit() { ++pool.passed_audit_count; }

void require_region_checkpoint() {
  require_commit_checkpoint(FixedMessage("its OpenMP threads have {} an audit",
                                         pool.has_failed_audit ? "failed" : "not yet passed"));
}

void record_failed_audit() { pool.has_failed_audit = true; }

}  // namespace tidemark
