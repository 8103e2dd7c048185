#include "restart/image/thread_suspension.h"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/resource.h>
#include <ucontext.h>

#include <algorithm>
#include <atomic>
#include <climits>

#include "restart/image/clone_stubs.h"
#include "restart/image/kernel_state.h"
#include "restart/image/pending_signals.h"
#include "restart/image/process_image.h"
#include "restart/image/restorer.h"
#include "restart/image/thread_state.h"
#include "restart/image/vdso.h"
#include "restart/system/library_heap.h"
#include "restart/system/library_thread.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr size_t kMaxThreadCount = 4096;
// Distinguishes this module's signals from the program's.
constexpr int kSignalValue = 0x74646d73;
// The red zone, and the frames that a suspended thread needs after a restore.
constexpr uintptr_t kStackGapSize = 256;

enum class Phase : int { unused, needs_signal, signalled, entering, suspended };

struct SuspendedThread {
  std::atomic<Phase> phase;
  std::atomic<int> thread_id;
  uintptr_t stack_pointer;
  std::array<void*, 5> jump_buffer;
  ThreadState state;
  int original_id;
  ProcessorTimes times;
};

struct ThreadTranslation {
  int original_id;
  int current_id;
  ProcessorTimes earlier_times;
};

// The first entry is the initial thread.
constinit std::array<SuspendedThread, kMaxThreadCount> threads{};
std::atomic<size_t> thread_count = 0;
// A futex. Suspended threads wait until it changes.
std::atomic<int> resume_count = 0;
std::atomic<size_t> starting_thread_count = 0;

// Changes only during a restore.
constinit std::array<ThreadTranslation, kMaxThreadCount> translations{};
size_t translation_count = 0;

[[gnu::tls_model("initial-exec")]] constinit thread_local int original_thread_id = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<unsigned> interruption_count =
    0;

void (*save_function)(ImageHeader&) = nullptr;
void (*restore_function)(std::string_view) = nullptr;
const RestorerResult* restorer_result = nullptr;
std::atomic<unsigned> restore_count = 0;

std::span<SuspendedThread> get_threads() { return std::span(threads).first(thread_count); }

SuspendedThread* find_thread(int thread_id) {
  for (SuspendedThread& thread : get_threads()) {
    if (thread.thread_id == thread_id && thread.phase != Phase::unused) return &thread;
  }
  return nullptr;
}

long send_suspend_signal(SuspendedThread& thread) {
  siginfo_t info{};
  info.si_signo = kSuspendSignal;
  info.si_code = SI_QUEUE;
  info.si_value.sival_int = kSignalValue;
  thread.phase = Phase::signalled;
  return call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), thread.thread_id.load(),
                     kSuspendSignal, &info);
}

void pause_briefly() {
  const timespec duration{.tv_nsec = 20'000};
  call_kernel(SYS_nanosleep, &duration, nullptr);
}

[[noreturn, gnu::noinline]] int continue_in_handler(void* thread) {
  __builtin_longjmp(static_cast<SuspendedThread*>(thread)->jump_buffer.data(), 1);
}

[[noreturn]] void enter_image(const RestorerResult* result) {
  restorer_result = result;
  continue_in_handler(threads.data());
}

// For the calling thread, whose identifier is `thread_id`.
ProcessorTimes measure_processor_times(int thread_id) {
  const auto to_microseconds = [](timeval time) { return time.tv_sec * 1'000'000 + time.tv_usec; };
  rusage usage{};
  call_kernel(SYS_getrusage, RUSAGE_THREAD, &usage);
  const ProcessorTimes earlier = get_earlier_times(thread_id);
  return {earlier.total_ns + read_kernel_time(CLOCK_THREAD_CPUTIME_ID).count(),
          earlier.user_us + to_microseconds(usage.ru_utime),
          earlier.system_us + to_microseconds(usage.ru_stime)};
}

void recreate_threads() {
  constexpr int kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                         CLONE_SYSVSEM | CLONE_SETTLS;
  translation_count = 0;
  for (SuspendedThread& thread : get_threads()) {
    if (thread.phase != Phase::suspended) continue;
    int thread_id = get_real_thread_id();
    if (&thread != threads.data()) {
      ++starting_thread_count;
      thread_id = ::clone(continue_in_handler, reinterpret_cast<void*>(thread.stack_pointer),
                          kFlags, &thread, nullptr, thread.state.thread_pointer);
      check_restore_step(thread_id < 0 ? -errno : 0, "creating a thread (see ulimit -u)");
    }
    thread.thread_id = thread_id;
    ThreadTranslation& translation = translations[translation_count++];
    translation.original_id = thread.original_id;
    translation.current_id = thread_id;
    translation.earlier_times = thread.times;
    reserve_thread_id(thread.original_id);
  }
  while (starting_thread_count != 0) pause_briefly();
}

// Threads normally get the processors of the new process. If the program has bound its threads, its
// OpenMP runtime may have bound that process to one processor before the restore.
void restore_thread_bindings() {
  const auto has_own_binding = [](const SuspendedThread& thread) {
    return thread.phase == Phase::suspended &&
           !CPU_EQUAL(&thread.state.affinity, &threads[0].state.affinity);
  };
  if (std::ranges::none_of(get_threads(), has_own_binding)) return;
  for (const SuspendedThread& thread : get_threads()) {
    if (thread.phase == Phase::suspended) thread.state.restore_affinity(thread.thread_id);
  }
}

[[gnu::noinline]] void save_from_handler() {
  ImageHeader header{.thread_pointer = threads[0].state.thread_pointer,
                     .stack_pointer = threads[0].stack_pointer,
                     .entry_address = reinterpret_cast<uintptr_t>(enter_image)};
  save_function(header);
}

[[gnu::noinline]] void restore_from_handler() {
  recreate_threads();
  restore_thread_bindings();
  restore_function(restorer_result->message);
  const AddressRange range = restorer_result->restorer_range;
  call_kernel(SYS_munmap, range.begin, range.size());
  ++restore_count;
}

[[gnu::noinline]] void wait_for_resume(SuspendedThread& thread) {
  const int count = resume_count;
  if (thread.phase.exchange(Phase::suspended) == Phase::suspended) --starting_thread_count;
  while (resume_count == count) call_kernel(SYS_futex, &resume_count, FUTEX_WAIT_PRIVATE, count);
}

// Returns a second time after a restore. Its frame does not change while the image is written.
[[gnu::noinline]] void stay_in_handler(SuspendedThread& thread) {
  uintptr_t stack_pointer = 0;
  asm volatile("mov %%rsp, %0" : "=r"(stack_pointer));
  thread.stack_pointer = (stack_pointer - kStackGapSize) & ~uintptr_t{15};
  if (__builtin_setjmp(thread.jump_buffer.data()) != 0) {
    thread.state.restore_state();
    &thread == threads.data() ? restore_from_handler() : wait_for_resume(thread);
  } else if (&thread == threads.data()) {
    thread.phase = Phase::suspended;
    save_from_handler();
  } else {
    wait_for_resume(thread);
  }
  // A tail call would reuse this frame.
  asm volatile("" : : : "memory");
}

// Returns the number of threads that need no suspension, or nothing if there are too many others.
std::optional<size_t> add_new_threads(const std::vector<int>& library_thread_ids) {
  size_t exempt_count = 0;
  for_each_numeric_entry("/proc/self/task", [&](int thread_id) {
    if (thread_id == threads[0].thread_id ||
        std::ranges::count(library_thread_ids, thread_id) != 0) {
      ++exempt_count;
    } else if (find_thread(thread_id) == nullptr && thread_count < kMaxThreadCount) {
      threads[thread_count].thread_id = thread_id;
      threads[thread_count].phase = Phase::needs_signal;
      ++thread_count;
    }
  });
  return thread_count < kMaxThreadCount ? std::optional(exempt_count) : std::nullopt;
}

// Returns the identifier of a thread that is not yet suspended, or 0.
int signal_running_threads() {
  int running_thread_id = 0;
  for (SuspendedThread& thread : get_threads().subspan(1)) {
    const Phase phase = thread.phase;
    if (phase == Phase::unused || phase == Phase::suspended) continue;
    const long result =
        phase == Phase::needs_signal
            ? send_suspend_signal(thread)
            : call_kernel(SYS_tgkill, get_real_process_id(), thread.thread_id.load(), 0);
    if (result == -ESRCH) thread.phase = Phase::unused;
    if (result == -EAGAIN) thread.phase = Phase::needs_signal;
    running_thread_id = thread.thread_id;
  }
  return running_thread_id;
}

}  // namespace

bool handle_suspend_signal(const siginfo_t& info, void* context) {
  if (info.si_code != SI_QUEUE || info.si_value.sival_int != kSignalValue) return false;
  ++interruption_count;
  const int thread_id = get_real_thread_id();
  SuspendedThread* const thread = find_thread(thread_id);
  // The signal of a suspension that timed out may arrive at any later time.
  if (Phase expected = Phase::signalled;
      thread == nullptr || !thread->phase.compare_exchange_strong(expected, Phase::entering)) {
    return true;
  }
  const uintptr_t address = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  if (thread->thread_id != thread_id || is_inside_library_heap() ||
      is_kernel_vdso_address(address) || is_clone_stub_address(address)) {
    thread->phase = Phase::needs_signal;
    return true;
  }
  if (original_thread_id == 0) original_thread_id = thread_id;
  thread->original_id = original_thread_id;
  thread->state.save_state();
  thread->times = measure_processor_times(thread_id);
  const int saved_errno = errno;
  PendingSignals thread_signals(PendingSignals::Queue::thread);
  PendingSignals process_signals(PendingSignals::Queue::process);
  thread_signals.take_signals();
  if (thread == threads.data()) process_signals.take_signals();
  const auto send_pending_signals = [&](bool is_restored) {
    thread_signals.send_signals(is_restored);
    process_signals.send_signals(is_restored);
  };
  send_pending_signals(/*is_restored=*/false);
  const unsigned saved_restore_count = restore_count;
  stay_in_handler(*thread);
  if (restore_count != saved_restore_count) send_pending_signals(/*is_restored=*/true);
  errno = saved_errno;
  return true;
}

std::optional<std::string> suspend_threads(std::chrono::milliseconds timeout) {
  const std::vector<int> library_thread_ids = get_library_thread_ids();
  const std::chrono::nanoseconds deadline = read_kernel_time(CLOCK_MONOTONIC) + timeout;
  threads[0].thread_id = get_real_thread_id();
  thread_count = 1;
  // A listing of threads can omit some while others start or exit, so the kernel's count decides.
  while (const std::optional<size_t> exempt_count = add_new_threads(library_thread_ids)) {
    const int running_thread_id = signal_running_threads();
    if (running_thread_id == 0 && get_suspended_thread_count() + *exempt_count == count_threads()) {
      return std::nullopt;
    }
    if (read_kernel_time(CLOCK_MONOTONIC) > deadline) {
      resume_threads();
      return fmt::format("thread {} was not suspended within {} ms; it may block signal {}",
                         running_thread_id, timeout.count(), kSuspendSignal);
    }
    pause_briefly();
  }
  resume_threads();
  return fmt::format("the program has more than {} threads", kMaxThreadCount);
}

void resume_threads() {
  for (SuspendedThread& thread : get_threads()) {
    // A thread that is entering must read resume_count before it changes.
    for (Phase phase = thread.phase;
         phase == Phase::entering || !thread.phase.compare_exchange_strong(phase, Phase::unused);
         phase = thread.phase) {
      pause_briefly();
    }
  }
  thread_count = 0;
  ++resume_count;
  call_kernel(SYS_futex, &resume_count, FUTEX_WAKE_PRIVATE, INT_MAX);
}

std::vector<int> list_suspended_thread_ids() {
  std::vector<int> thread_ids;
  for (const SuspendedThread& thread : get_threads().subspan(1)) {
    if (thread.phase == Phase::suspended) thread_ids.push_back(thread.thread_id);
  }
  return thread_ids;
}

size_t get_suspended_thread_count() {
  return std::ranges::count_if(threads.begin() + 1,
                               threads.begin() + std::max<size_t>(thread_count, 1),
                               [](const auto& thread) { return thread.phase == Phase::suspended; });
}

unsigned get_interruption_count() { return interruption_count; }

bool call_with_saved_registers(void (*save)(ImageHeader&), void (*restore)(std::string_view)) {
  save_function = save;
  restore_function = restore;
  const unsigned long signals = to_signal_bit(kSuspendSignal);
  unsigned long previous_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &signals, &previous_signals, sizeof signals);
  send_suspend_signal(threads[0]);
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals, nullptr, sizeof signals);
  return threads[0].phase.exchange(Phase::unused) == Phase::suspended;
}

int get_original_thread_id(int thread_id) {
  const SuspendedThread* const thread = find_thread(thread_id);
  return thread == nullptr ? thread_id : thread->original_id;
}

ProcessorTimes get_earlier_times(int thread_id) {
  for (const ThreadTranslation& translation : std::span(translations).first(translation_count)) {
    if (translation.current_id == thread_id) return translation.earlier_times;
  }
  return {};
}

int translate_thread_id(int thread_id) {
  for (const ThreadTranslation& translation : std::span(translations).first(translation_count)) {
    if (translation.original_id == thread_id) return translation.current_id;
  }
  return thread_id;
}

}  // namespace tidemark
