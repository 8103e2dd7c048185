// Builds small programs, and runs them under many schedules or faults. The simulator's checkers
// examine every read and reply; Opcode::verify states the expected results.
#pragma once

#include <array>

#include "simulator/simulation.h"

namespace tidemark::simulator {

using Instructions = std::vector<Instruction>;

inline constexpr uint32_t kRankCount = 3;
// Cell i is in page i, whose initial home is rank i. The next three cells hold positions.
inline constexpr CellIndex kCellAtRank0 = 0;
inline constexpr CellIndex kCellAtRank1 = 1;
inline constexpr CellIndex kCellAtRank2 = 2;
inline constexpr Instruction kBarrier{Opcode::barrier};

inline Instruction acquire_lock(uint64_t id) {
  return {.opcode = Opcode::acquire, .lock = LockId{id}};
}
inline Instruction release_lock(uint64_t id) {
  return {.opcode = Opcode::release, .lock = LockId{id}};
}
inline Instruction read_cell(CellIndex cell) { return {Opcode::read, cell}; }
inline Instruction write_cell(CellIndex cell, uint64_t value) {
  return {Opcode::write, cell, value};
}
inline Instruction increment_cell(CellIndex cell) { return {Opcode::increment, cell}; }
inline Instruction verify_cell(CellIndex cell, uint64_t value) {
  return {Opcode::verify, cell, value};
}

Instructions repeat_instructions(size_t count, const Instructions& instructions);

// One restartable rank per node, with two replicas. Appends Opcode::finalize to each program.
Scenario create_scenario(const std::array<Instructions, kRankCount>& rank_instructions);

// Both fail the test at the first violation, and return the total coverage.
Coverage run_with_many_schedules(const Scenario& scenario, uint64_t schedule_count = 300);
// Adds one fault to those of `scenario`, at each step and on each node in turn. It omits the steps
// before the last `max_step_count`.
Coverage run_with_fault_at_every_step(const Scenario& scenario, FaultKind kind,
                                      uint64_t schedule_count = 1,
                                      uint64_t max_step_count = UINT64_MAX);

}  // namespace tidemark::simulator
