/* Usage: constructs NAME... In each step, each rank runs the named OpenMP constructs, whose results
 * depend on the order of the threads. It adds them to a private and to a shared digest, which must
 * stay equal. Rank 0 prints "step N DIGEST", until the file "stop" exists. */
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

/* clang-tidy has no omp.h. */
int omp_get_thread_num(void);
void omp_set_max_active_levels(int count);
void omp_init_lock(void* lock);
void omp_set_lock(void* lock);
void omp_unset_lock(void* lock);

enum { kThreadCount = 3, kItemCount = 60, kPageWordCount = 512, kStopSlot = 0 };

static uint64_t* shared_digest;
static uint64_t digest;
static long step;
static int has_stopped;
static int visit_counts[kItemCount];

static uint64_t mix_value(uint64_t hash, uint64_t value) {
  return (hash ^ value) * 0x9e3779b97f4a7c15 + (hash >> 29);
}

static void add_real(double value) {
  uint64_t bits = 0;
  memcpy(&bits, &value, sizeof bits);
  digest = mix_value(digest, bits);
}

static void require_condition(int condition, const char* description) {
  if (condition) return;
  fprintf(stderr, "step %ld: expected that %s\n", step, description);
  exit(3);
}

/* The magnitudes vary, so that sums in different orders round differently. */
static double visit_item(long index) {
  ++visit_counts[index];
  double value = 1;
  for (long count = 0; count < (index * 7 + step) % 500; ++count) value = value * 1.01 + 0.1;
  return index % 2 == 0 ? value : -value;
}

static void check_visits(int expected_count) {
  for (int index = 0; index < kItemCount; ++index) {
    require_condition(visit_counts[index] == expected_count, "each loop visits each item once");
    visit_counts[index] = 0;
  }
}

static void run_reductions(void) {
  double sum = 0, first = 0, second = 0;
  float short_sum = 0;
#pragma omp parallel for num_threads(kThreadCount) reduction(+ : sum)
  for (int index = 0; index < kItemCount; ++index) sum += visit_item(index);
#pragma omp parallel for num_threads(kThreadCount) reduction(+ : short_sum)
  for (int index = 0; index < kItemCount; ++index) short_sum += (float)visit_item(index);
#pragma omp parallel num_threads(kThreadCount)
#pragma omp for reduction(+ : first, second)
  for (int index = 0; index < kItemCount; ++index) {
    first += visit_item(index);
    second += first / 3;
  }
  check_visits(3);
  add_real(sum + first + second);
  add_real(short_sum);
}

static void run_schedules(void) {
  uint64_t hashes[kThreadCount] = {0};
  volatile unsigned long long unsigned_count = kItemCount;
#define VISIT_ITEM \
  hashes[omp_get_thread_num()] += mix_value(index, (uint64_t)(long)visit_item((long)index))
#pragma omp parallel for num_threads(kThreadCount) schedule(dynamic, 2)
  for (int index = 0; index < kItemCount; ++index) VISIT_ITEM;
#pragma omp parallel for num_threads(kThreadCount) schedule(guided)
  for (int index = kItemCount - 1; index >= 0; --index) VISIT_ITEM;
#pragma omp parallel for num_threads(kThreadCount) schedule(runtime)
  for (int index = 0; index < kItemCount; ++index) VISIT_ITEM;
#pragma omp parallel num_threads(kThreadCount)
  {
#pragma omp for schedule(monotonic : dynamic)
    for (long index = 0; index < kItemCount; ++index) VISIT_ITEM;
#pragma omp for schedule(guided, 2)
    for (unsigned long long index = unsigned_count; index > 0; --index) visit_item((long)index - 1);
#pragma omp for schedule(runtime)
    for (unsigned long long index = 0; index < unsigned_count; ++index) VISIT_ITEM;
#pragma omp for schedule(runtime) nowait
    for (int index = kItemCount - 1; index >= 0; --index) VISIT_ITEM;
  }
  check_visits(7);
  for (int index = 0; index < kThreadCount; ++index) digest = mix_value(digest, hashes[index]);
}

static void run_critical_sections(void) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static uint64_t lock[4];
  static int ticket_count;
  if (step == 0) omp_init_lock(lock);
  uint64_t hashes[5] = {0};
  int tickets[kItemCount];
  double sum = 0;
#pragma omp parallel num_threads(kThreadCount)
  {
#pragma omp single nowait
    hashes[4] = omp_get_thread_num();
#pragma omp for
    for (int index = 0; index < kItemCount; ++index) {
      const double value = visit_item(index);
#pragma omp atomic
      sum += value;
#pragma omp atomic capture
      tickets[index] = ticket_count++;
#pragma omp critical
      hashes[0] = mix_value(hashes[0], index);
#pragma omp critical(named)
      hashes[1] = mix_value(hashes[1], index);
      omp_set_lock(lock);
      hashes[2] = mix_value(hashes[2], index);
      omp_unset_lock(lock);
      pthread_mutex_lock(&mutex);
      hashes[3] = mix_value(hashes[3], index);
      pthread_mutex_unlock(&mutex);
    }
  }
  check_visits(1);
  require_condition(ticket_count % kItemCount == 0, "no increment is lost");
  add_real(sum);
  for (int index = 0; index < 5; ++index) digest = mix_value(digest, hashes[index]);
  for (int index = 0; index < kItemCount; ++index) digest = mix_value(digest, tickets[index]);
}

static void run_tasks(void) {
#pragma omp parallel num_threads(kThreadCount)
#pragma omp single
  for (int index = 0; index < kItemCount; ++index) {
#pragma omp task
#pragma omp critical
    add_real(visit_item(index));
  }
  check_visits(1);
}

static void run_nested_regions(void) {
  omp_set_max_active_levels(2);
#pragma omp parallel for num_threads(2)
  for (int half = 0; half < 2; ++half) {
#pragma omp parallel for num_threads(2) schedule(dynamic)
    for (int index = half; index < kItemCount; index += 2) {
#pragma omp critical
      add_real(visit_item(index));
    }
  }
  check_visits(1);
}

static void run_many_atomics(void) {
  double sum = 0;
#pragma omp parallel for num_threads(kThreadCount)
  for (int index = 1; index <= 2100 * kThreadCount; ++index) {
#pragma omp atomic
    sum += 1.0 / index;
  }
  add_real(sum);
}

/* Thread 0 waits for an operation that follows its own turn. */
static void run_polling(void) {
  volatile int flag = 0;
#pragma omp parallel num_threads(2)
  if (omp_get_thread_num() == 0) {
    while (!flag) continue;
  } else {
#pragma omp critical
    flag = 1;
  }
}

/* The first block waits for the second one, which another thread must therefore run. */
static void run_dependent_singles(void) {
  atomic_int flag = 0;
#pragma omp parallel num_threads(kThreadCount)
  {
#pragma omp single nowait
    while (!atomic_load(&flag)) sched_yield();
#pragma omp single
    atomic_store(&flag, 1);
  }
}

/* A block waits for all iterations of a later loop, so its thread must get none. */
static void run_monitored_loop(void) {
  atomic_int finished_count = 0;
#pragma omp parallel num_threads(kThreadCount)
  {
#pragma omp single nowait
    while (atomic_load(&finished_count) < kItemCount) sched_yield();
#pragma omp for schedule(dynamic)
    for (int index = 0; index < kItemCount; ++index) {
      visit_item(index);
      atomic_fetch_add(&finished_count, 1);
    }
  }
  check_visits(1);
}

static void run_dependent_sections(void) {
  atomic_int flag = 0;
#pragma omp parallel num_threads(kThreadCount)
#pragma omp sections
  {
#pragma omp section
    while (!atomic_load(&flag)) sched_yield();
#pragma omp section
    {
#pragma omp critical
      atomic_store(&flag, 1);
    }
  }
}

/* Thread 1 needs a turn while it holds a spin lock of XCHG instructions, for which thread 0 waits.
 */
static void run_exchange_lock(void) {
  atomic_int lock = 1;
  int count = 0;
#pragma omp parallel num_threads(2)
  {
    if (omp_get_thread_num() == 0) {
      while (atomic_exchange(&lock, 1) != 0) sched_yield();
    }
#pragma omp critical
    ++count;
    atomic_exchange(&lock, 0);
  }
  require_condition(count == 2, "each thread has held the lock");
}

/* The threads reach each work share after different numbers of ordered operations. */
static void run_uneven_work_shares(void) {
#pragma omp parallel num_threads(kThreadCount)
  for (int round = 0; round < 3; ++round) {
    const int thread_index = omp_get_thread_num();
    for (int count = 0; count < (thread_index + round) % kThreadCount * 3; ++count) {
#pragma omp critical
      digest = mix_value(digest, thread_index);
    }
#pragma omp single nowait
#pragma omp critical
    digest = mix_value(digest, round);
  }
}

/* Thread 1 samples a counter that thread 0 increments. */
static void run_race(void) {
  volatile uint64_t counter = 0;
  volatile int has_sampled = 0;
#pragma omp parallel num_threads(kThreadCount)
  if (omp_get_thread_num() == 0) {
    while (!has_sampled) counter = counter + 1;
  } else if (omp_get_thread_num() == 1) {
    while (counter == 0) continue;
    for (int index = 0; index < 10000; ++index) digest = mix_value(digest, counter);
    has_sampled = 1;
  }
}

static void run_late_race(void) {
  if (access("begin", F_OK) == 0) run_race();
}

static void wait_in_second_step(void) {
  while (step == 1 && access("begin", F_OK) != 0) usleep(10000);
}

static void finish_step(void) {
  *shared_digest = digest;
  if (tdm_get_rank() == 0 && access("stop", F_OK) == 0) tdm_contribute_value(kStopSlot, TDM_SUM, 1);
  require_condition(tdm_wait_barrier() == TDM_OK, "the barrier succeeds");
  require_condition(*shared_digest == digest, "the private and the shared digest are equal");
  double stop_count = 0;
  tdm_get_reduction(kStopSlot, TDM_SUM, &stop_count);
  has_stopped = stop_count > 0;
  if (tdm_get_rank() == 0) printf("step %ld %016lx\n", step, digest);
  fflush(stdout);
  usleep(5000);
  ++step;
}

/* It runs all steps. In one of them, a thread has not reached its barrier at the commit. */
static void run_outer_region(void) {
  static double sum;
#pragma omp parallel num_threads(kThreadCount)
  while (!has_stopped) {
    const int is_late = step == 3 && omp_get_thread_num() == 1;
#pragma omp for schedule(dynamic) reduction(+ : sum)
    for (int index = 0; index < kItemCount; ++index) sum += visit_item(index);
    if (is_late) usleep(300000);
#pragma omp single
    {
      check_visits(1);
      add_real(sum);
      finish_step();
    }
  }
}

/* In the first steps, thread 1 reaches its turn long after the commit has begun. */
static void run_late_turn(void) {
  static int order;
#pragma omp parallel num_threads(kThreadCount)
  {
    const int thread_index = omp_get_thread_num();
    if (step < 3 && thread_index == 1) usleep(300000);
#pragma omp critical
    order = 10 * order + thread_index + 1;
#pragma omp master
    require_condition(tdm_wait_barrier() == TDM_OK, "the barrier succeeds");
  }
  require_condition(order == 123, "the threads take their turns by number");
  order = 0;
}

static const struct {
  const char* name;
  void (*run)(void);
} kConstructs[] = {{"reductions", run_reductions},
                   {"schedules", run_schedules},
                   {"critical_sections", run_critical_sections},
                   {"tasks", run_tasks},
                   {"nested_regions", run_nested_regions},
                   {"many_atomics", run_many_atomics},
                   {"polling", run_polling},
                   {"dependent_singles", run_dependent_singles},
                   {"monitored_loop", run_monitored_loop},
                   {"dependent_sections", run_dependent_sections},
                   {"exchange_lock", run_exchange_lock},
                   {"uneven_work_shares", run_uneven_work_shares},
                   {"race", run_race},
                   {"late_race", run_late_race},
                   {"second_step_wait", wait_in_second_step},
                   {"late_turn", run_late_turn},
                   {"outer_region", run_outer_region}};

static void run_construct(const char* name) {
  for (size_t index = 0; index < sizeof kConstructs / sizeof *kConstructs; ++index) {
    if (strcmp(kConstructs[index].name, name) != 0) continue;
    kConstructs[index].run();
    return;
  }
  require_condition(0, "each argument names a construct");
}

int main(int argc, char** argv) {
  uint64_t(*pages)[kPageWordCount] = NULL;
  if (tdm_init_worker(0) != TDM_OK ||
      tdm_map_region("digests", tdm_get_worker_count() * sizeof *pages, (void**)&pages) != TDM_OK) {
    return 1;
  }
  shared_digest = pages[tdm_get_rank()];
  while (!has_stopped) {
    for (int index = 1; index < argc; ++index) run_construct(argv[index]);
    if (!has_stopped) finish_step();
  }
  return tdm_finalize_worker();
}
