// Usage: system_test_worker SCENARIO [ARGUMENTS]. Rank 0 prints "passed" if all ranks finish.
#include <fmt/format.h>

#include "scenario.h"

namespace tidemark::test {

void check_equal(uint64_t actual, uint64_t expected, const char* name, size_t index) {
  if (actual == expected) return;
  fmt::print(stderr, "rank {} after {} barriers: {}[{}] is {}, expected {}\n", get_rank(),
             tdm_get_barrier_count(), name, index, actual, expected);
  std::exit(1);
}

}  // namespace tidemark::test

int main(int argument_count, char** arguments) {
  using namespace tidemark::test;
  Scenarios scenarios = get_consistency_scenarios();
  scenarios.merge(get_column_scenarios());
  scenarios.merge(get_lifecycle_scenarios());
  if (argument_count < 2 || !scenarios.contains(arguments[1])) {
    fmt::print(stderr, "the first argument must name a scenario\n");
    return 2;
  }
  const Scenario& scenario = scenarios.at(arguments[1]);
  const Arguments scenario_arguments(arguments + 2, arguments + argument_count);
  if (scenario.run_before_initialization != nullptr) {
    scenario.run_before_initialization(scenario_arguments);
  }
  tdm_init_worker(scenario.flags);
  const unsigned rank = get_rank();
  scenario.run(scenario_arguments);
  tdm_finalize_worker();
  if (rank == 0) fmt::print("passed\n");
}
