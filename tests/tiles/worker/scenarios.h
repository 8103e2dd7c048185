// The programs of the tests of tiled arrays. Each runs between tdm_init_worker and
// tdm_finalize_worker, and exits with status 2 if a value is wrong.
#pragma once

#include <tidemark/tiles.h>

#include <map>
#include <string>
#include <vector>

namespace tidemark::test {

using Arguments = std::vector<std::string>;
using Scenarios = std::map<std::string, void (*)(const Arguments&)>;

// More than the single steps of one interval.
inline constexpr int kCheckedAccessCount = 9000;

Scenarios list_operand_scenarios();
Scenarios list_random_scenarios();
Scenarios list_column_scenarios();
Scenarios list_strip_scenarios();

void expect_true(bool condition, const std::string& description);
void wait_for_file(const std::string& path);

template <class Number>
Number* map_tiled_array(const std::string& name, const tdm_tiling* tiling) {
  void* address = nullptr;
  tdm_map_tiled_array(name.c_str(), tiling, TDM_REAL, sizeof(Number), &address);
  return static_cast<Number*>(address);
}

}  // namespace tidemark::test
