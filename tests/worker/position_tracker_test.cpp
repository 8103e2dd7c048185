// Runs every short step on a model of shared memory, with a failure after each of its commits.
#include "worker/restart/position_tracker.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

// A step is a string of operations: 'w' writes, 'l' writes under a lock, 'r' reads under a lock and
// 'b' is a barrier. Parentheses enclose a phase. A barrier ends the step.
constexpr std::string_view kOperations = "wlrb";
constexpr uint64_t kStepCount = 2;

struct Memory {
  tdm_position position{};
  // The indices of the writes and barriers that have been executed.
  std::vector<size_t> history;
};

class ModelRank {
 public:
  ModelRank(Memory memory, bool is_checked) : memory_(std::move(memory)) {
    if (is_checked) tracker_.enable_checks();
    tracker_.add_position(&memory_.position, false);
  }

  // Returns the memory at each commit.
  std::vector<Memory> run_steps(const std::string& step) {
    while (memory_.position.step < kStepCount) {
      for (size_t index = 0; index < step.size(); ++index) {
        if (step[index] != '(') {
          run_operation(step[index], index);
        } else if (!tracker_.begin_phase(&memory_.position, static_cast<int64_t>(index))) {
          index = step.find(')', index);
        }
      }
      tracker_.advance_step(&memory_.position);
      run_operation('b', step.size());
    }
    commit_writes(CommitCause::finalization);
    return commits_;
  }

 private:
  void run_operation(char operation, size_t index) {
    if (operation == ')') return tracker_.end_phase(&memory_.position);
    if (operation != 'r') memory_.history.push_back(index);
    if (operation == 'b') return commit_writes(CommitCause::barrier);
    // All writes go to one page, so that as few of them as possible fault.
    if (operation == 'l' || (operation == 'w' && !is_writable_)) tracker_.record_write();
    is_writable_ = true;
    if (operation != 'w') commit_writes(CommitCause::release);
  }

  void commit_writes(CommitCause cause) {
    tracker_.check_commit(cause);
    commits_.push_back(memory_);
    is_writable_ = false;
    tracker_.record_commit();
  }

  Memory memory_;
  std::vector<Memory> commits_;
  bool is_writable_ = false;
  PositionTracker tracker_{[this] { is_writable_ = false; }};
};

bool is_accepted(const std::string& step) try {
  ModelRank({}, true).run_steps(step);
  return true;
} catch (const std::invalid_argument&) {
  return false;
}

bool survives_every_failure(const std::string& step, bool is_checked) {
  const std::vector<Memory> commits = ModelRank({}, is_checked).run_steps(step);
  return std::ranges::all_of(commits, [&](const Memory& memory) {
    return ModelRank(memory, is_checked).run_steps(step).back().history == commits.back().history;
  });
}

// Appends all steps that extend `prefix` by at most `length` characters.
void append_steps(const std::string& prefix, bool is_in_phase, size_t length,
                  std::vector<std::string>& steps) {
  if (!is_in_phase) steps.push_back(prefix);
  if (length == 0) return;
  append_steps(prefix + (is_in_phase ? ')' : '('), !is_in_phase, length - 1, steps);
  for (const char operation : kOperations) {
    append_steps(prefix + operation, is_in_phase, length - 1, steps);
  }
}

TEST(PositionTracker, AcceptsExactlyTheStepsThatSurviveEveryFailure) {
  std::vector<std::string> steps;
  append_steps("", false, 7, steps);
  size_t accepted_count = 0;
  for (const std::string& step : steps) {
    const bool is_step_accepted = is_accepted(step);
    ASSERT_EQ(is_step_accepted, survives_every_failure(step, is_step_accepted)) << step;
    accepted_count += is_step_accepted;
  }
  EXPECT_EQ(steps.size(), 50468);
  EXPECT_EQ(accepted_count, 1092);
}

TEST(PositionTracker, RemovedPositionIsNoLongerAccessed) {
  PositionTracker tracker([] {});
  tracker.enable_checks();
  tdm_position position{};
  tracker.add_position(&position, false);
  tracker.remove_positions(&position, &position + 1);
  EXPECT_NO_THROW(tracker.check_commit(CommitCause::barrier));
  EXPECT_THROW(tracker.advance_step(&position), std::invalid_argument);
  EXPECT_THROW(tracker.begin_phase(nullptr, 0), std::invalid_argument);
}

TEST(PositionTracker, RefusalAfterRemovalNamesNewestPosition) {
  PositionTracker tracker([] {});
  tracker.enable_checks();
  std::array<tdm_position, 3> positions{{{7, 0}, {8, 0}, {9, 0}}};
  for (const size_t index : {1, 0, 2}) tracker.add_position(&positions[index], false);
  tracker.remove_positions(&positions[2], &positions[2] + 1);
  EXPECT_THAT(
      [&] { tracker.check_commit(CommitCause::barrier); },
      testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("missing in step 7")));
}

TEST(PositionTracker, RefusalIsFinal) {
  PositionTracker tracker([] {});
  tracker.enable_checks();
  tdm_position position{};
  tracker.add_position(&position, true);
  EXPECT_THROW(tracker.check_commit(CommitCause::release), std::invalid_argument);
  tracker.advance_step(&position);
  EXPECT_THROW(tracker.check_commit(CommitCause::barrier), std::invalid_argument);
}

}  // namespace
}  // namespace tidemark
