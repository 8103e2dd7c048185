#include "membership/store/start_check.h"

#include <gtest/gtest.h>

namespace tidemark::membership {
namespace {

using namespace std::chrono_literals;
using Action = StartCheck::Action;

class StartCheckTest : public testing::Test {
 protected:
  Action run_check(StartCheck::Duration now, const std::optional<StartFault>& fault) {
    EXPECT_TRUE(check_.start_due_check());
    EXPECT_FALSE(check_.start_due_check());
    return check_.record_check(now, fault);
  }

  StartCheck check_{60s};
};

TEST_F(StartCheckTest, JobStartsWhenTheFaultEnds) {
  EXPECT_FALSE(check_.permits_start(0s));
  EXPECT_EQ(run_check(1s, StartFault{}), Action::none);
  EXPECT_EQ(run_check(10s, StartFault{}), Action::warn);
  EXPECT_EQ(run_check(11s, StartFault{}), Action::none);
  EXPECT_FALSE(check_.permits_start(11s));
  EXPECT_EQ(run_check(12s, std::nullopt), Action::none);
  EXPECT_TRUE(check_.permits_start(12s));
  EXPECT_TRUE(check_.is_complete());
}

TEST_F(StartCheckTest, FaultRefusesTheJobAtTheTimeout) {
  EXPECT_EQ(run_check(60s, StartFault{}), Action::refuse);
  EXPECT_FALSE(check_.permits_start(61s));
  EXPECT_FALSE(check_.start_due_check());
}

TEST_F(StartCheckTest, PermanentFaultRefusesTheJobAtOnce) {
  EXPECT_EQ(run_check(0s, StartFault{.is_permanent = true}), Action::refuse);
  EXPECT_FALSE(check_.permits_start(10s));
}

TEST_F(StartCheckTest, StoreThatDoesNotAnswerPermitsTheStart) {
  EXPECT_TRUE(check_.start_due_check());
  EXPECT_TRUE(check_.permits_start(10s));
  EXPECT_FALSE(check_.is_complete());
  EXPECT_EQ(check_.record_check(20s, StartFault{.is_permanent = true}), Action::none);
  EXPECT_TRUE(check_.is_complete());
}

}  // namespace
}  // namespace tidemark::membership
