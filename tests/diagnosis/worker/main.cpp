// Usage: diagnosis_test_worker SCENARIO. Scenarios that wait end when the file "stop" exists.
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>
#include <tidemark/tidemark.hpp>

namespace {

using namespace std::chrono_literals;
using tidemark::wait_barrier;

constexpr uint64_t kLockId = 7;
constexpr size_t kSharedIndex = 1000;
constexpr uint64_t kStepCount = 50;

std::span<uint64_t> map_cells() { return tidemark::map_array<uint64_t>("cells", 4096); }

void print_line(const char* text, uint64_t value) {
  std::printf("%s %lu\n", text, value);
  std::fflush(stdout);
}

// Ranks 0 and 2 write one cell in every step.
void write_without_lock(int rank) {
  const std::span<uint64_t> cells = map_cells();
  for (uint64_t step = 1; step <= kStepCount; ++step) {
    if (rank != 1) cells[kSharedIndex] = 4 * step + rank;
    wait_barrier();
  }
}

// The ranks also write neighbouring cells, which is no race.
void write_with_lock(int rank) {
  const std::span<uint64_t> cells = map_cells();
  tidemark::Lock lock(kLockId);
  for (uint64_t step = 1; step <= kStepCount; ++step) {
    cells[kSharedIndex + 1 + rank] = step;
    {
      const std::scoped_lock guard(lock);
      ++cells[kSharedIndex];
    }
    wait_barrier();
  }
}

// Each rank reads the cell of its successor, and then updates its own.
void exchange_cells(int rank, bool has_second_barrier) {
  const std::span<uint64_t> cells = map_cells();
  for (uint64_t step = 1; step <= kStepCount; ++step) {
    const uint64_t value = cells[(rank + 1) % tdm_get_worker_count()];
    if (has_second_barrier) wait_barrier();
    cells[rank] = 8 * step + value % 8;
    wait_barrier();
  }
}

void run_second_thread(int) {
  for (int step = 0; step < 3; ++step) {
    std::thread([] {}).join();
    wait_barrier();
  }
}

// Rank 1 holds the lock, rank 2 awaits it, and rank 0 awaits both at the barrier.
void hold_lock(int rank) {
  tidemark::Lock lock(kLockId);
  if (rank == 1) lock.lock();
  wait_barrier();
  if (rank == 1) {
    while (!std::filesystem::exists("stop")) std::this_thread::sleep_for(10ms);
    lock.unlock();
  } else if (rank == 2) {
    const std::scoped_lock guard(lock);
  }
  wait_barrier();
}

// Rank 0 tells the others when to stop, in the cell that they do not read in the same step.
void run_steps(int rank) {
  const std::span<uint64_t> cells = map_cells();
  if (rank == 0) print_line("starting at barrier", tdm_get_barrier_count());
  while (cells[tdm_get_barrier_count() % 2] == 0) {
    if (rank == 0 && std::filesystem::exists("stop")) cells[(tdm_get_barrier_count() + 1) % 2] = 1;
    std::this_thread::sleep_for(10ms);
    wait_barrier();
  }
  if (rank == 0) print_line("finished with workers:", tdm_get_worker_count());
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, void (*)(int)> scenarios{
      {"write_without_lock", write_without_lock},
      {"write_with_lock", write_with_lock},
      {"exchange_with_barrier", [](int rank) { exchange_cells(rank, true); }},
      {"exchange_without_barrier", [](int rank) { exchange_cells(rank, false); }},
      {"run_second_thread", run_second_thread},
      {"hold_lock", hold_lock},
      {"run_steps", run_steps}};
  const auto run_scenario = scenarios.at(arguments[argument_count - 1]);
  const tidemark::Worker worker(run_scenario == run_steps ? TDM_RESTARTABLE : 0);
  run_scenario(worker.get_rank());
}
