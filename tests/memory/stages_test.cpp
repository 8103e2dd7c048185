#include "memory/measured_job.h"
#include "protocol/types/diff_set.h"

namespace tidemark::test {
namespace {

// One interval stages 200 MiB for 2 MiB of pages.
TEST(SupersededStages, AreFreedAtTheWriterItsBackupAndTheHome) {
  for (const char* scenario : {"local_stages", "remote_stages"}) {
    MeasuredJob job(build_options(scenario, 6, 64));
    expect_passed(job.wait_for_exit());
    EXPECT_LT(job.finish_measurement_mib(), 64) << scenario;
  }
}

// Each live diff of 8 KiB shares an arena segment and a message with superseded ones.
TEST(SupersededStages, AreFreedBesideSmallLiveDiffs) {
  for (const char* scenario : {"logged_local_stages", "logged_remote_stages"}) {
    MeasuredJob job(build_options(scenario, 6, 96));
    expect_passed(job.wait_for_exit());
    EXPECT_LT(job.finish_measurement_mib(), 96) << scenario;
  }
}

TEST(SupersededStages, OnlyDiffsThatOutliveThemAreCopiedFromTheirBuffers) {
  std::vector<std::byte> page(kPageSize, std::byte{1});
  std::vector<std::byte> output(kMaxBlockDiffSize);
  BlockDiffWriter writer(output);
  writer.add_masked(0, page.data(), std::vector<std::byte>(kPageSize).data());
  output.resize(writer.finish());
  const auto live_buffer = std::make_shared<std::vector<std::byte>>(output);
  const auto rewritten_buffer = std::make_shared<std::vector<std::byte>>(output);

  DiffSet live_diffs;
  DiffSet rewritten_diffs;
  const auto stage_block = [&](DiffSet& diffs, uint32_t block, const auto& buffer) {
    add_staged_diff(diffs, {1, {ShardId{0}, {BlockId{block}, 1, Bytes(buffer, *buffer)}}});
    sweep_diffs({&live_diffs, &rewritten_diffs});
  };
  constexpr uint32_t kRewrittenBlockCount = 1000;
  stage_block(live_diffs, kRewrittenBlockCount, live_buffer);
  for (int round = 0; round < 5; ++round) {
    for (uint32_t block = 0; block < kRewrittenBlockCount; ++block)
      stage_block(rewritten_diffs, block, rewritten_buffer);
    EXPECT_EQ(rewritten_buffer.use_count(), 1 + kRewrittenBlockCount);
  }
  EXPECT_EQ(live_buffer.use_count(), 1);
  EXPECT_TRUE(std::ranges::equal(live_diffs.begin()->second.diff.bytes.get_view(), output));
}

}  // namespace
}  // namespace tidemark::test
