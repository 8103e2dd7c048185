// Usage: event_scenarios NAME [tiled]. Rank 1 does something that a replay cannot repeat from its
// log. The steps continue until the file "stop" exists. A tiled array prevents interval
// checkpoints.
#include <fcntl.h>
#include <sys/mman.h>
#include <tidemark/tiles.h>

#include <atomic>
#include <fstream>
#include <future>
#include <map>
#include <vector>

#include "step_loop.h"

namespace {

using namespace tidemark;
using namespace std::chrono_literals;
using test::run_steps;

// It makes the image too large for a commit checkpoint after every thread.
std::vector<char> allocate_private_memory() {
  return std::vector<char>(tdm_get_rank() == 1 ? size_t{40} << 20 : 0, 1);
}

void wait_for_file(const char* path) {
  while (::access(path, F_OK) != 0) std::this_thread::sleep_for(10ms);
}

void map_unused_tiled_array() {
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension dimension{
      .extent = static_cast<size_t>(tdm_get_worker_count()), .begin = rank, .end = rank + 1};
  const tdm_tiling* tiling = nullptr;
  void* array = nullptr;
  tdm_declare_tiling("grid", 1, &dimension, 0, &tiling);
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), &array);
}

// Runs `operation` once, in the first step of rank 1 in which the file "begin" exists.
void run_once_after_request(const std::function<void()>& operation) {
  bool has_run = tdm_get_rank() != 1;
  run_steps([&](long) {
    if (has_run || ::access("begin", F_OK) != 0) return;
    has_run = true;
    operation();
  });
}

// The number of stores that precede each commit and grant depends on timing.
void store_during_barriers() {
  const std::vector<char> memory = allocate_private_memory();
  const std::span<long> counts = map_array<long>("counts", tdm_get_worker_count());
  long private_count = 0;
  {
    const std::jthread thread([&](const std::stop_token& stop_token) {
      for (; tdm_get_rank() == 1 && !stop_token.stop_requested(); ++private_count) {
        ++counts[1];
        std::this_thread::yield();
      }
    });
    run_steps([](long) {});
  }
  TIDEMARK_CHECK(counts[tdm_get_rank()] == private_count);
}

// The thread has ended at each commit.
void store_in_joined_thread() {
  const std::vector<char> memory = allocate_private_memory();
  const std::span<long> counts = map_array<long>("counts", tdm_get_worker_count());
  run_steps([&](long step) {
    if (tdm_get_rank() == 1) std::thread([&] { TIDEMARK_CHECK(++counts[1] == step); }).join();
  });
}

// Each commit depends on whether the second thread's deadline has passed.
void wait_during_steps() {
  const std::span<long> counts = map_array<long>("counts", tdm_get_worker_count());
  std::thread([] { std::this_thread::sleep_for(1h); }).detach();
  std::atomic<bool> has_expired = false;
  std::jthread thread;
  run_steps([&](long) {
    counts[tdm_get_rank()] += has_expired ? 2 : 1;
    if (tdm_get_rank() != 1 || thread.joinable() || ::access("begin", F_OK) != 0) return;
    thread = std::jthread([&] {
      std::promise<void> promise;
      has_expired = promise.get_future().wait_for(4s) == std::future_status::timeout;
    });
    fmt::print("timer has started\n");
  });
  if (thread.joinable()) thread.join();
  TIDEMARK_CHECK(has_expired == (tdm_get_rank() == 1));
}

void overwrite_mapped_input() {
  run_once_after_request([] {
    const int file = ::open("input", O_RDWR);
    void* const mapping = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0);
    const char value = *static_cast<char*>(mapping);
    TIDEMARK_CHECK(::munmap(mapping, 1) == 0 && ::pwrite(file, "7", 1, 0) == 1);
    TIDEMARK_CHECK(::close(file) == 0);
    fmt::print("input is overwritten\n");
    wait_for_file("continue");
    fmt::print("input was {}\n", value);
  });
}

// Another program may take the output as a sign that it can replace the input.
void print_after_unlogged_read() {
  run_once_after_request([] {
    char value = 0;
    std::thread([&] { std::ifstream("input") >> value; }).join();
    std::ofstream("progress") << "input is read";
    fmt::print("input is read\n");
    wait_for_file("continue");
    fmt::print("input was {}\n", value);
  });
}

// The replay of the output repeats the wait, with a deadline from the logged clock reading.
void wait_with_deadline() {
  run_once_after_request([] {
    std::promise<void> promise;
    const std::jthread thread([&] {
      std::this_thread::sleep_for(100ms);
      promise.set_value();
    });
    const bool is_ready = promise.get_future().wait_for(5s) == std::future_status::ready;
    std::this_thread::sleep_for(5s);
    fmt::print("deadline has passed\n");
    wait_for_file("continue");
    fmt::print("is_ready={}\n", is_ready);
  });
}

}  // namespace

int main(int argument_count, char** arguments) try {
  TIDEMARK_CHECK(argument_count >= 2);
  const std::map<std::string, void (*)()> scenarios{
      {"store_during_barriers", store_during_barriers},
      {"store_in_joined_thread", store_in_joined_thread},
      {"wait_during_steps", wait_during_steps},
      {"overwrite_mapped_input", overwrite_mapped_input},
      {"print_after_unlogged_read", print_after_unlogged_read},
      {"wait_with_deadline", wait_with_deadline}};
  const Worker worker;
  if (argument_count > 2) map_unused_tiled_array();
  scenarios.at(arguments[1])();
  fmt::print("rank {} has restart_count={}\n", worker.get_rank(), worker.get_restart_count());
} catch (const Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
