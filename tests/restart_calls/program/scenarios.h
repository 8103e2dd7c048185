#pragma once

#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <string>

#include "restart_calls/program/harness.h"

namespace tidemark::test {

using Scenarios = std::map<std::string, std::function<void()>>;

// What some scenarios do before the filter is installed.
Scenarios get_preparations();
Scenarios get_file_scenarios();
Scenarios get_large_read_scenarios();
Scenarios get_process_scenarios();

inline void require_condition(bool condition, const char* text, int line) {
  if (condition) return;
  std::fprintf(stderr, "line %d: %s failed: %m\n", line, text);
  std::_Exit(1);
}

}  // namespace tidemark::test

#define REQUIRE(condition) ::tidemark::test::require_condition(condition, #condition, __LINE__)
