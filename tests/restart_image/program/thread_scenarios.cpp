#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/wait.h>

#include <atomic>
#include <cfenv>
#include <cmath>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

#include "common/check.h"
#include "restart/image/process_image.h"
#include "restart/system/raw_system_call.h"
#include "restart_image/program/scenarios.h"

// clang-tidy cannot read GCC's omp.h.
extern "C" int omp_get_thread_num();

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

thread_local int thread_value = 0;
thread_local cpu_set_t first_affinity;

void check_processor_index() {
  cpu_set_t allowed;
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  TIDEMARK_CHECK(CPU_EQUAL(&allowed, &first_affinity));
  for (int index = 0, checked_count = 0; index < CPU_SETSIZE && checked_count < 2; ++index) {
    if (!CPU_ISSET(index, &allowed)) continue;
    cpu_set_t selected{};
    CPU_SET(index, &selected);
    ::sched_setaffinity(0, sizeof selected, &selected);
    TIDEMARK_CHECK(::sched_getcpu() == index);
    ++checked_count;
  }
  ::sched_setaffinity(0, sizeof allowed, &allowed);
}

void run_openmp_regions() {
#pragma omp parallel num_threads(4)
  {
    thread_value = 100 + omp_get_thread_num();
    ::sched_getaffinity(0, sizeof first_affinity, &first_affinity);
  }
  for (int cycle = 0; cycle < 2; ++cycle) {
    continue_in_new_process();
    int sum = 0;
#pragma omp parallel num_threads(4) reduction(+ : sum)
    {
      TIDEMARK_CHECK(thread_value == 100 + omp_get_thread_num());
      check_processor_index();
      void* robust_list = nullptr;
      size_t size = 0;
      call_kernel(SYS_get_robust_list, 0, &robust_list, &size);
      TIDEMARK_CHECK(robust_list != nullptr);
      sum += thread_value;
    }
    TIDEMARK_CHECK(sum == 406);
  }
}

// The sum stays in registers, and depends on the rounding mode.
[[gnu::noinline]] double add_terms(uint64_t& term_count, const std::atomic<uint64_t>& limit) {
  double sum = 0;
  long double extended_sum = 0;
  uint64_t index = 0;
  for (; index < limit.load(std::memory_order_relaxed); ++index) {
    sum += 1.0 / static_cast<double>(index + 3);
    extended_sum += sum;
  }
  term_count = index;
  return sum + static_cast<double>(extended_sum);
}

void keep_floating_point_state() {
  std::atomic<uint64_t> limit = UINT64_MAX;
  std::latch has_started(1);
  std::jthread thread([&] {
    std::fesetround(FE_UPWARD);
    has_started.count_down();
    uint64_t term_count = 0;
    const double sum = add_terms(term_count, limit);
    TIDEMARK_CHECK(std::fegetround() == FE_UPWARD);
    TIDEMARK_CHECK(add_terms(term_count, {term_count}) == sum);
  });
  has_started.wait();
  std::fesetround(FE_TOWARDZERO);
  std::this_thread::sleep_for(2ms);
  continue_in_new_process();
  TIDEMARK_CHECK(std::fegetround() == FE_TOWARDZERO);
  limit = 0;
}

void keep_identifiers() {
  std::recursive_mutex mutex;
  const std::scoped_lock lock(mutex);
  const int process_id = get_real_process_id();
  std::atomic<int> thread_id = 0;
  std::latch is_restored(1);
  std::jthread thread([&] {
    const int original_id = thread_id = get_real_thread_id();
    thread_id.notify_one();
    is_restored.wait();
    TIDEMARK_CHECK(translate_thread_id(original_id) == get_real_thread_id());
    TIDEMARK_CHECK(!mutex.try_lock());
  });
  thread_id.wait(0);
  continue_in_new_process();
  continue_in_new_process();
  TIDEMARK_CHECK(translate_thread_id(process_id) == get_real_process_id());
  const std::scoped_lock second_lock(mutex);
  is_restored.count_down();
}

// Threads are suspended inside the C library's locks, the vDSO and the library heap.
void save_during_library_calls() {
  std::atomic<bool> is_stopping = false;
  const auto repeat_call = [&](void (*call)()) {
    return std::jthread([&, call] {
      while (!is_stopping) call();
    });
  };
  const std::array threads{repeat_call([] { std::jthread([] { thread_value = 1; }); }),
                           repeat_call([] { ::dlclose(::dlopen("libm.so.6", RTLD_NOW)); }),
                           repeat_call([] {
                             void* volatile block = std::malloc(5000);
                             std::free(block);
                           }),
                           repeat_call([] { delete[] std::launder(new char[100]); }),
                           repeat_call([] { TIDEMARK_CHECK(std::time(nullptr) > 1'000'000'000); })};
  for (int cycle = 0; cycle < 5; ++cycle) continue_in_new_process();
  is_stopping = true;
}

void retry_after_timeout() {
  std::latch is_blocking(1);
  std::latch has_timed_out(1);
  std::latch is_restored(1);
  std::jthread thread([&] {
    const unsigned long signals = to_signal_bit(kSuspendSignal);
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, nullptr, sizeof signals);
    is_blocking.count_down();
    has_timed_out.wait();
    call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &signals, nullptr, sizeof signals);
    is_restored.wait();
  });
  is_blocking.wait();
  TIDEMARK_CHECK(suspend_threads(20ms).value().find("within 20 ms") != std::string::npos);
  has_timed_out.count_down();
  continue_in_new_process();
  is_restored.count_down();
}

}  // namespace

Scenarios get_thread_scenarios() {
  return {{"run_openmp_regions", run_openmp_regions},
          {"keep_floating_point_state", keep_floating_point_state},
          {"keep_identifiers", keep_identifiers},
          {"save_during_library_calls", save_during_library_calls},
          {"retry_after_timeout", retry_after_timeout}};
}

}  // namespace tidemark::test
