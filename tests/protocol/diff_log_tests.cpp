#include <gtest/gtest.h>

#include "protocol/coherence/diff_log.h"

namespace tidemark {
namespace {

// As in a job with locks and no barriers, each diff changes one byte of another page.
TEST(DiffLog, EntriesOfSmallDiffsCountTowardsTheBound) {
  const ProtocolOptions options{.max_diff_log_bytes = 1 << 20};
  DiffLog log(options);
  const std::vector<std::byte> twin(kPageSize);
  std::vector<std::byte> page = twin;
  page[8] = std::byte{1};
  std::vector<std::byte> output(2 * kBlockSize);
  BlockDiffWriter writer(output);
  writer.add_masked(0, page.data(), twin.data());
  const Bytes bytes = Bytes::copy_from(std::span(output).first(writer.finish()));
  size_t entry_count = 0;
  for (uint32_t block = 0; block < 50'000; ++block) {
    if (log.add_entry(
            {.version = block + 1, .diff = {BlockId{block}, writer.get_pages(), bytes}}) == 0)
      ++entry_count;
  }
  EXPECT_GT(entry_count, 1000);
  EXPECT_LE(entry_count * sizeof(DiffLog::Entry), options.max_diff_log_bytes);
}

}  // namespace
}  // namespace tidemark
