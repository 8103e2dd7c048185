// Usage: appended_rows [OUTPUT_DIRECTORY [IGNORED...]]
// Each rank appends to first-RANK once and to rows-RANK in each step, and keeps neither open.
// It also writes status-RANK once, by a rename.
// Without arguments, it exits before it initializes.
#include <filesystem>
#include <fstream>

#include "step_loop.h"

int main(int argument_count, char** arguments) try {
  using namespace tidemark;
  if (argument_count == 1) return 0;
  const Worker worker;
  const auto append_row = [&](const char* name, long value) {
    std::ofstream(fmt::format("{}/{}-{}", arguments[1], name, worker.get_rank()), std::ios::app)
        << value << '\n';
  };
  append_row("first", 0);
  append_row("temporary", 1'000'000);
  std::filesystem::rename(fmt::format("{}/temporary-{}", arguments[1], worker.get_rank()),
                          fmt::format("{}/status-{}", arguments[1], worker.get_rank()));
  test::run_steps([&](long step) { append_row("rows", step - 1); });
  fmt::print("rank {} has restart_count={}\n", worker.get_rank(), tdm_get_restart_count());
} catch (const tidemark::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
