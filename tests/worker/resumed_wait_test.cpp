#include <gtest/gtest.h>

#include "worker/fake_node.h"
#include "worker/restart/restart_controller.h"

namespace tidemark::test {
namespace {

// A commit checkpoint stores this state, and the next successor needs it to end the wait.
TEST(ResumedRank, RemainsInItsConditionWaitUntilTheGrant) {
  FakeNode node(uint64_t{1} << 30);
  NodeLink link(node.duplicate_descriptors());
  LiveEngine engine(link.get_channel());
  engine.resume_rank({}, {}, {.awaited_grant = AwaitedGrant::condition});
  EXPECT_TRUE(engine.is_awaiting_condition());
}

}  // namespace
}  // namespace tidemark::test
