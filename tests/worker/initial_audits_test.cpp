#include "worker/restart/initial_audits.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using Action = InitialAudits::Action;

constexpr InitialAudits::Clock::time_point kStartTime{100s};

TEST(InitialAudits, FirstCommitsAreAuditedHoweverLongTheAuditsTake) {
  InitialAudits audits;
  audits.record_checkpoint(kStartTime);
  for (unsigned count = 0; count < InitialAudits::kAuditCount; ++count) {
    EXPECT_EQ(audits.select_action(count), Action::audit);
    audits.record_audit(10s);
    audits.record_commit(kStartTime + (count + 1) * 10100ms);
  }
  EXPECT_EQ(audits.select_action(InitialAudits::kAuditCount), Action::none);
}

TEST(InitialAudits, LateFirstRegionGetsACheckpointFromWhichTheNextIsAudited) {
  InitialAudits audits;
  audits.record_checkpoint(kStartTime);
  audits.record_commit(kStartTime + 30s);
  EXPECT_EQ(audits.select_action(0), Action::commit_checkpoint);
  audits.record_checkpoint(kStartTime + 31s);
  audits.record_commit(kStartTime + 31s);
  EXPECT_EQ(audits.select_action(0), Action::audit);
}

TEST(InitialAudits, LongIntervalIsReplayedOnlyOnce) {
  InitialAudits audits;
  audits.record_checkpoint(kStartTime);
  EXPECT_EQ(audits.select_action(0), Action::audit);
  audits.record_audit(30s);
  audits.record_commit(kStartTime + 60s);
  EXPECT_EQ(audits.select_action(1), Action::none);
  audits.record_checkpoint(kStartTime + 61s);
  EXPECT_EQ(audits.select_action(1), Action::none);
}

TEST(InitialAudits, RestoredProcessNeedsItsOwnCheckpoint) {
  EXPECT_EQ(InitialAudits().select_action(1), Action::commit_checkpoint);
  EXPECT_EQ(InitialAudits().select_action(InitialAudits::kAuditCount), Action::none);
}

}  // namespace
}  // namespace tidemark
