// Usage: call_test_program MODE KILL_POINT SCENARIO; see start_harness().
#include "restart_calls/program/scenarios.h"

int main(int argument_count, char** arguments) {
  using namespace tidemark::test;
  REQUIRE(argument_count == 4);
  const Scenarios preparations = get_preparations();
  if (preparations.contains(arguments[3])) preparations.at(arguments[3])();
  start_harness(arguments[1], arguments[2]);
  Scenarios scenarios = get_file_scenarios();
  scenarios.merge(get_large_read_scenarios());
  scenarios.merge(get_process_scenarios());
  scenarios.at(arguments[3])();
}
