// Usage: moved_rank OBSTACLE. Once the file "begin" exists, rank 1 has that obstacle to a move:
//   timestamp: each step stores and prints a value that no replay reproduces.
//   directory: its working directory is that of an exited thread in /proc.
#include <filesystem>
#include <thread>

#include "step_loop.h"

int main(int /*argument_count*/, char** arguments) try {
  using namespace tidemark;
  const std::string_view obstacle = arguments[1];
  const Worker worker;
  const std::span<uint64_t> values = map_array<uint64_t>("values", 1);
  test::run_steps([&](long /*step*/) {
    if (tdm_get_rank() != 1 || ::access("begin", F_OK) != 0) return;
    if (obstacle == "directory") {
      std::thread([] { std::filesystem::current_path("/proc/thread-self"); }).join();
    }
#ifdef __x86_64__
    if (obstacle == "timestamp") values[0] = __builtin_ia32_rdtsc();
#endif
    fmt::print("value {}\n", values[0]);
    std::fflush(stdout);
  });
} catch (const tidemark::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
