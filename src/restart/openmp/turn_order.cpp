// Nothing here may use a vector register, or call a function of another file.
#include "restart/openmp/turn_order.h"

#include <linux/futex.h>

#include <climits>
#include <ctime>

#include "restart/log/library_scope.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// A logical time has the phase above these bits, and the thread's count of operations in them.
// Each work share rounds that count up to a multiple of kWorkShareCountStep.
constexpr int kCountBitCount = 22;
constexpr uint32_t kWorkShareCountStep = 4096;
constexpr uint32_t kFinishedCount = (1 << kCountBitCount) - 1;
// Turns would serialize a loop with an atomic operation in each iteration.
constexpr uint32_t kMaxOperationCount = 2048;
constexpr uint32_t kMaxWorkShareCount = 1000;
static_assert((kMaxWorkShareCount + 1) * kWorkShareCountStep < kFinishedCount);
// In the time of `work_share_clock`, which then no longer advances.
constexpr uint64_t kTimeoutBit = uint64_t{1} << 63;
constexpr unsigned kSpinCount = 1000;
constexpr unsigned kSleepTimeMs = 50;
// Another thread may poll for a store that follows the waiting thread's operation.
constexpr unsigned kTurnTimeoutMs = 5000;

struct alignas(64) MemberClock {
  std::atomic<uint64_t> logical_time;
  // A futex.
  std::atomic<uint32_t> wake_count;
  std::atomic<int> waiter_count;
  // The time for which a thread has last begun to sleep.
  std::atomic<uint64_t> awaited_time;
  // See job_wait.h.
  std::atomic<uint64_t> job_wait_start;
};

struct alignas(64) Disorder {
  // The phases before this one are unordered.
  std::atomic<uint64_t> first_ordered_phase;
  std::atomic<const char*> cause;
  std::atomic<bool> is_unreported;
  std::atomic<bool> has_timed_out;
};

struct Member {
  uint64_t phase = 0;
  uint32_t operation_count = 0;
  int index = 0;
  int team_size = 0;
  int lock_depth = 0;
  int suspension_depth = 0;
};

constinit std::array<MemberClock, kMaxTeamSize> clocks{};
// Its time is the number of the last work share with fixed threads in this region.
constinit MemberClock work_share_clock{};
constinit Disorder disorder{};
[[gnu::tls_model("initial-exec")]] constinit thread_local Member member;

uint64_t get_logical_time(uint32_t count) { return member.phase << kCountBitCount | count; }

void wake_waiters(MemberClock& clock) {
  if (clock.waiter_count == 0) return;
  ++clock.wake_count;
  call_kernel(SYS_futex, &clock.wake_count, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void publish_operation_count(uint32_t count) {
  member.operation_count = count;
  clocks[member.index].logical_time = get_logical_time(count);
  wake_waiters(clocks[member.index]);
}

// Whether a thread of the team has been inside one JobWaitScope since `job_wait_time` was `time`. A
// thread that polls leaves each of its scopes soon.
bool has_job_wait_since(uint64_t time) {
  for (int index = 0; index < member.team_size; ++index) {
    const uint64_t start = clocks[index].job_wait_start;
    if (start != 0 && start <= time) return true;
  }
  return false;
}

int64_t read_time_ns() {
  timespec time{};
  call_kernel(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Sleeps for at most kSleepTimeMs, however many signals arrive. It has no absolute deadline,
// because a restore changes the clock's origin.
void sleep_while(MemberClock& clock, const auto& must_wait) {
  ++clock.waiter_count;
  for (timespec remaining{0, kSleepTimeMs * 1'000'000L}; remaining.tv_nsec > 0;) {
    const uint32_t wake_count = clock.wake_count;
    if (!must_wait()) break;
    const int64_t start_ns = read_time_ns();
    call_kernel(SYS_futex, &clock.wake_count, FUTEX_WAIT_PRIVATE, wake_count, &remaining);
    if (const int64_t duration_ns = read_time_ns() - start_ns; duration_ns > 0)
      remaining.tv_nsec -= duration_ns;
  }
  --clock.waiter_count;
}

// Returns false after a timeout. A wait for a page or for the job does not count, because it may
// span a recovery, and a pause of the process counts as one sleep.
bool wait_for_logical_time(MemberClock& clock, uint64_t time, unsigned timeout_ms) {
  // Thread 0 runs the `single` blocks of an unordered phase too, so that their calls are logged.
  const auto must_wait = [&] {
    return clock.logical_time < time && (&clock == &work_share_clock || is_phase_ordered());
  };
  for (unsigned count = 0; count < kSpinCount && must_wait(); ++count) __builtin_ia32_pause();
  for (unsigned elapsed_ms = 0; must_wait();) {
    if (elapsed_ms >= timeout_ms) return false;
    clock.awaited_time = time;
    const uint64_t start_time = job_wait_time++;
    sleep_while(clock, must_wait);
    // Inside the library, the caller has such a wait itself.
    if (faulting_thread_count == 0 && (library_depth != 0 || !has_job_wait_since(start_time)))
      elapsed_ms += kSleepTimeMs;
  }
  return true;
}

// The operations after a work share follow all those before it. So a thread that waits there does
// not delay the turns of thread 0.
void skip_remaining_turns() {
  if (!needs_turn) return;
  const uint32_t work_share_count = member.operation_count / kWorkShareCountStep + 1;
  if (work_share_count > kMaxWorkShareCount)
    return abandon_order("over 1000 single blocks or dynamic loops have no barrier between them");
  publish_operation_count(work_share_count * kWorkShareCountStep);
}

[[gnu::used]] void wait_for_turn() asm("tidemark_wait_for_turn");
[[gnu::used]] void pass_turn() asm("tidemark_pass_turn");
[[gnu::used]] void abandon_order_from_stub(const char* cause) asm("tidemark_abandon_order");

void wait_for_turn() {
  if (!needs_turn || !is_phase_ordered()) return;
  // Each thread has the count 0 from the start of the phase, without publishing it.
  const int member_count = member.operation_count == 0 ? member.index : member.team_size;
  for (int index = 0; index < member_count; ++index) {
    const uint64_t time = get_logical_time(member.operation_count + (index < member.index));
    if (wait_for_logical_time(clocks[index], time, kTurnTimeoutMs * turn_timeout_factor)) continue;
    disorder.has_timed_out = true;
    return abandon_order("a thread waited 5 s for its turn");
  }
}

void pass_turn() {
  if (!needs_turn || member.lock_depth != 0) return;
  if (member.operation_count % kWorkShareCountStep == kMaxOperationCount) {
    abandon_order("a thread made over 2048 atomic or critical operations between two barriers");
  }
  needs_turn = is_phase_ordered();
  if (needs_turn) publish_operation_count(member.operation_count + 1);
}

void abandon_order_from_stub(const char* cause) { abandon_order(cause); }

}  // namespace

asm(R"(
.macro define_trampoline function
  .pushsection .text
  .globl \function\()_trampoline
  .hidden \function\()_trampoline
\function\()_trampoline:
  pushfq
  .irp register, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11, rbx
  push %\register
  .endr
  mov %rsp, %rbx
  and $-16, %rsp
  mov %r11, %rdi
  call \function
  mov %rbx, %rsp
  .irp register, rbx, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax
  pop %\register
  .endr
  popfq
  ret
  .popsection
.endm
define_trampoline tidemark_wait_for_turn
define_trampoline tidemark_pass_turn
define_trampoline tidemark_abandon_order
)");

uint64_t get_phase() { return member.phase; }
bool is_phase_ordered() { return member.phase >= disorder.first_ordered_phase; }

void begin_phase(uint64_t phase, int thread_index, int team_size) {
  member = {.phase = phase, .index = thread_index, .team_size = team_size};
  needs_turn = team_size > 1;
  job_wait_start = &clocks[thread_index].job_wait_start;
}

bool finish_phase() {
  needs_turn = false;
  end_job_wait();
  job_wait_start = nullptr;
  if (member.team_size == 1) return true;
  const bool is_ordered = is_phase_ordered();
  if (!is_ordered) disorder.is_unreported = true;
  publish_operation_count(kFinishedCount);
  return is_ordered;
}

bool wait_for_team(unsigned timeout_ms) {
  for (int index = 0; index < member.team_size; ++index) {
    if (index == member.index) continue;
    if (!wait_for_logical_time(clocks[index], get_logical_time(kFinishedCount), timeout_ms)) {
      return false;
    }
  }
  return is_phase_ordered();
}

bool is_awaited_by_team() {
  const auto is_awaited = [](const MemberClock& clock) {
    return clock.awaited_time > clock.logical_time;
  };
  return is_awaited(clocks[member.index]) || is_awaited(work_share_clock);
}

void begin_critical_section() {
  wait_for_turn();
  ++member.lock_depth;
}

void end_critical_section(bool keeps_turn) {
  if (member.lock_depth != 0 && --member.lock_depth == 0 && !keeps_turn) pass_turn();
}

void suspend_turns() {
  if (needs_turn || member.suspension_depth != 0) ++member.suspension_depth;
  needs_turn = false;
}

void resume_turns() {
  if (member.suspension_depth != 0 && --member.suspension_depth == 0) needs_turn = true;
}

void reset_work_shares() {
  work_share_clock.logical_time &= kTimeoutBit;
  work_share_clock.awaited_time = 0;
}

bool begin_work_share(uint64_t work_share_number) {
  if (member.team_size == 1) return true;
  skip_remaining_turns();
  std::atomic<uint64_t>& time = work_share_clock.logical_time;
  if (member.index == 0) {
    uint64_t previous_number = work_share_number - 1;
    time.compare_exchange_strong(previous_number, work_share_number);
    wake_waiters(work_share_clock);
  } else if (!wait_for_logical_time(work_share_clock, work_share_number,
                                    kTurnTimeoutMs * turn_timeout_factor)) {
    time |= kTimeoutBit;
    wake_waiters(work_share_clock);
  }
  const uint64_t last_time = time;
  if ((last_time & kTimeoutBit) == 0) return true;
  disorder.has_timed_out = true;
  abandon_order("a thread waited 5 s for thread 0 at a single block or a dynamic loop");
  return work_share_number <= (last_time & ~kTimeoutBit);
}

void abandon_order(const char* cause) {
  if (!disorder.is_unreported || disorder.first_ordered_phase != UINT64_MAX) {
    if (disorder.first_ordered_phase != UINT64_MAX) disorder.cause = cause;
    disorder.first_ordered_phase = UINT64_MAX;
    disorder.is_unreported = true;
    // The waiters of a team that the caller is no member of notice this after their sleep.
    for (int index = 0; index < member.team_size; ++index) wake_waiters(clocks[index]);
  }
}

void resume_order(uint64_t first_phase) {
  if (!disorder.has_timed_out && first_phase < disorder.first_ordered_phase) {
    disorder.first_ordered_phase = first_phase;
  }
}

bool is_in_ordered_critical_section() {
  return needs_turn && member.index != 0 && member.lock_depth != 0 && is_phase_ordered();
}

bool was_order_ever_abandoned() { return disorder.cause != nullptr; }

const char* take_disorder_cause() {
  return disorder.is_unreported.exchange(false) ? disorder.cause.load() : nullptr;
}

}  // namespace tidemark
