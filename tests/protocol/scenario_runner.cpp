#include "protocol/scenario_runner.h"

#include <gtest/gtest.h>

#include "common/pages.h"

namespace tidemark::simulator {
namespace {

void add_run(Coverage& total, const Scenario& scenario, uint64_t seed) {
  const SimulationResult result = run_simulation(scenario, seed);
  EXPECT_EQ(result.violation, "");
  for (const auto& [name, count] : result.coverage) total[name] += count;
}

}  // namespace

Instructions repeat_instructions(size_t count, const Instructions& instructions) {
  Instructions repeated;
  for (; count > 0; --count)
    repeated.insert(repeated.end(), instructions.begin(), instructions.end());
  return repeated;
}

Scenario create_scenario(const std::array<Instructions, kRankCount>& rank_instructions) {
  Scenario scenario{create_layout(kRankCount, kRankCount, 2)};
  Program& program = scenario.program;
  program.is_restartable = true;
  program.region_sizes = {kRankCount * kPageSize};
  for (size_t page = 0; page < kRankCount; ++page) program.cells.push_back({0, page * kPageSize});
  for (const Instructions& instructions : rank_instructions) {
    program.cells.push_back({0, program.ranks.size() * kPageSize + 8});
    program.ranks.push_back({instructions, static_cast<CellIndex>(program.cells.size() - 1)});
    program.ranks.back().instructions.push_back({Opcode::finalize});
  }
  return scenario;
}

Coverage run_with_many_schedules(const Scenario& scenario, uint64_t schedule_count) {
  Coverage total;
  for (uint64_t seed = 1; seed <= schedule_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    add_run(total, scenario, seed);
  }
  return total;
}

Coverage run_with_fault_at_every_step(const Scenario& scenario, FaultKind kind,
                                      uint64_t schedule_count, uint64_t max_step_count) {
  Coverage total;
  for (uint64_t seed = 1; seed <= schedule_count; ++seed) {
    const uint64_t step_count = run_simulation(scenario, seed).step_count;
    Scenario faulty = scenario;
    Fault& fault = faulty.faults.emplace_back(Fault{kind});
    fault.step_count += step_count - std::min(step_count, max_step_count);
    for (; fault.step_count <= step_count && !testing::Test::HasFailure(); ++fault.step_count) {
      for (uint32_t node = 0; node < scenario.layout.host_indices.size(); ++node) {
        SCOPED_TRACE(testing::Message()
                     << "seed " << seed << ", step " << fault.step_count << ", node " << node);
        fault.target = NodeId{node};
        add_run(total, faulty, seed);
      }
    }
  }
  EXPECT_GT(total[get_fault_name(kind)], 0);
  return total;
}

}  // namespace tidemark::simulator
