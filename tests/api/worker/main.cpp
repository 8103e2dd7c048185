// Usage: api_test_worker SCENARIO [restartable]
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "scenario.h"

namespace tidemark::test {

void expect_true(bool condition, const char* file, int line) {
  if (condition) return;
  std::cerr << file << ':' << line << ": expectation failed in rank " << tdm_get_rank()
            << "; last error: " << tdm_get_error_message() << std::endl;
  std::_Exit(1);
}

void pause_rank_one(const Worker& worker) {
  if (worker.get_rank() != 1 || worker.get_restart_count() != 0) return;
  std::cout << "paused" << std::endl;
  ::pause();
}

void create_file(const std::string& name) { EXPECT_HOLDS(std::ofstream(name).good()); }

void wait_for_file(const std::string& name) {
  while (::access(name.c_str(), F_OK) != 0) ::usleep(1000);
}

}  // namespace tidemark::test

int main(int argc, char** argv) {
  using namespace tidemark;
  test::Scenarios scenarios = test::get_synchronization_scenarios();
  scenarios.merge(test::get_memory_scenarios());
  scenarios.merge(test::get_region_scenarios());
  scenarios.merge(test::get_random_scenarios());
  Worker worker(argc > 2 ? TDM_RESTARTABLE : 0);
  scenarios.at(argv[1])(worker);
  worker.finalize();
  if (worker.get_rank() == 0) std::cout << "passed" << std::endl;
}
