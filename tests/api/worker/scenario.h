// Self-checking programs for 3 workers, unless they state otherwise.
#pragma once

#include <map>
#include <tidemark/progress.hpp>

#define EXPECT_HOLDS(condition) tidemark::test::expect_true(condition, __FILE__, __LINE__)

namespace tidemark::test {

using Scenarios = std::map<std::string, void (*)(const Worker&)>;

Scenarios get_synchronization_scenarios();
Scenarios get_memory_scenarios();
Scenarios get_region_scenarios();
Scenarios get_random_scenarios();

// Exits with status 1 unless `condition` holds.
void expect_true(bool condition, const char* file, int line);
// The first incarnation of rank 1 prints "paused" and waits to be killed.
void pause_rank_one(const Worker& worker);
// Files order events without any effect on shared memory.
void create_file(const std::string& name);
void wait_for_file(const std::string& name);

}  // namespace tidemark::test
