// Self-checking programs for workers. A failed check prints its values and exits with status 1.
#pragma once

#include <tidemark/tidemark.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace tidemark::test {

using Arguments = std::vector<std::string>;

struct Scenario {
  // Runs between tdm_init_worker(flags) and tdm_finalize_worker().
  void (*run)(const Arguments& arguments) = nullptr;
  unsigned flags = 0;
  void (*run_before_initialization)(const Arguments& arguments) = nullptr;
};

using Scenarios = std::map<std::string, Scenario>;

Scenarios get_column_scenarios();
Scenarios get_consistency_scenarios();
Scenarios get_lifecycle_scenarios();

void check_equal(uint64_t actual, uint64_t expected, const char* name, size_t index = 0);

template <class Element>
Element* map_array(const char* name, size_t count) {
  void* address = nullptr;
  tdm_map_region(name, count * sizeof(Element), &address);
  return static_cast<Element*>(address);
}

inline unsigned get_rank() { return tdm_get_rank(); }
inline unsigned get_worker_count() { return tdm_get_worker_count(); }

}  // namespace tidemark::test
