// Usage: tiles_test_worker SCENARIO ARGUMENT...
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "scenarios.h"

namespace tidemark::test {

void expect_true(bool condition, const std::string& description) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: expected %s\n", tdm_get_rank(), description.c_str());
  std::_Exit(2);
}

void wait_for_file(const std::string& path) {
  while (::access(path.c_str(), F_OK) != 0) ::usleep(2000);
}

}  // namespace tidemark::test

int main(int argument_count, char** arguments) {
  using namespace tidemark::test;
  Scenarios scenarios = list_random_scenarios();
  scenarios.merge(list_column_scenarios());
  scenarios.merge(list_operand_scenarios());
  scenarios.merge(list_strip_scenarios());
  tdm_init_worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  scenarios.at(arguments[1])({arguments + 2, arguments + argument_count});
  tdm_finalize_worker();
  if (tdm_get_rank() == 0) std::puts("passed");
}
