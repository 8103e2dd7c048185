// Diffs in the contexts in which workers make them: signal handlers, concurrent writers, and the
// application's floating-point modes.
#include <gtest/gtest.h>

#include <atomic>
#include <cfenv>
#include <csignal>
#include <thread>

#include "diff/diff_test_support.h"

namespace tidemark::test {
namespace {

TEST(DiffContext, PagesAndOutputMayHaveAnyAlignmentAndEndAtAGuardPage) {
  Random random(1);
  for (size_t shift = 0; shift < 200; ++shift) {
    const Change change = create_page_change(random);
    const GuardedBuffer page(kPageSize + shift % 2 * shift);
    const GuardedBuffer twin(kPageSize + shift % 2 * (shift + 2));
    const GuardedBuffer output(kMaxBlockDiffSize + shift);
    std::memcpy(page.get_view().data(), change.pages.data(), kPageSize);
    for_each_target([&] {
      std::memcpy(twin.get_view().data(), change.twins.data(), kPageSize);
      BlockDiffWriter writer(output.get_view());
      add_page(writer, kCodecs[shift % kCodecs.size()], 0, page.get_view().data(),
               twin.get_view().data());
      const Bytes bytes(nullptr, output.get_view().first(writer.finish()));
      ASSERT_TRUE(apply_diff({BlockId{}, writer.get_pages(), bytes}, twin.get_view().data()));
      ASSERT_EQ(std::memcmp(twin.get_view().data(), change.pages.data(), kPageSize), 0);
    });
  }
}

void check_independence_of_environment(const Change& change, Codec codec) {
  const BlockDiff expected = encode_change(change, {codec});
  std::feclearexcept(FE_ALL_EXCEPT);
  std::fesetround(FE_UPWARD);
  ::feenableexcept(FE_ALL_EXCEPT);
  const BlockDiff diff = encode_change(change, {codec});
  const Image pages = apply_to_copy(expected, change.twins);
  const int raised_exceptions = std::fetestexcept(FE_ALL_EXCEPT);
  ::fedisableexcept(FE_ALL_EXCEPT);
  const volatile double tiny = 1e-30;
  const volatile double rounded_sum = 1 + tiny;
  std::fesetenv(FE_DFL_ENV);
  ASSERT_EQ(copy_bytes(diff), copy_bytes(expected));
  ASSERT_EQ(pages, change.pages);
  ASSERT_EQ(raised_exceptions, 0);
  ASSERT_GT(rounded_sum, 1.0);
}

TEST(DiffContext, FloatingPointModesNeitherAffectDiffsNorChange) {
  Random random(2);
  for (int attempt = 0; attempt < 8; ++attempt) {
    const Change change = create_block_change(random, kPagesPerBlock);
    for (const Codec codec : kCodecs) {
      for_each_target([&] { check_independence_of_environment(change, codec); });
    }
  }
}

TEST(DiffContext, WriterRunsInASignalHandlerWithinItsStackBound) {
#if !defined(__OPTIMIZE__) || defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the bound holds for optimized code without instrumentation";
#endif
  Random random(3);
  static Change change;
  change = create_block_change(random, kPagesPerBlock);
  Image output(kMaxBlockDiffSize);
  static std::optional<BlockDiffWriter> writer;
  static std::array<Image, 2> other_outputs{output, output};
  const GuardedBuffer memory((24 << 10) + ::sysconf(_SC_MINSIGSTKSZ));
  const stack_t stack{memory.get_view().data(), 0, memory.get_view().size()};
  stack_t previous_stack{};
  struct sigaction action {};
  action.sa_flags = SA_ONSTACK;
  action.sa_handler = [](int) {
    for (unsigned index = 0; index < kPagesPerBlock; ++index) {
      add_page(*writer, kCodecs[index % kCodecs.size()], index, &change.pages[index * kPageSize],
               &change.twins[index * kPageSize]);
    }
    static std::array<std::optional<BlockDiffWriter>, 2> others;
    for (unsigned index = 0; index < kPagesPerBlock; ++index) {
      others[0]
          .emplace(other_outputs[0])
          .add_masked_and_checked(index, &change.pages[index * kPageSize],
                                  &change.twins[index * kPageSize], DeltaEffort::smallest, 100,
                                  others[1].emplace(other_outputs[1]));
    }
  };
  ASSERT_EQ(::sigaltstack(&stack, &previous_stack), 0);
  ASSERT_EQ(::sigaction(SIGUSR1, &action, nullptr), 0);
  for_each_target([&] {
    writer.emplace(output);
    ASSERT_EQ(std::raise(SIGUSR1), 0);
    const Bytes bytes(nullptr, {output.data(), writer->finish()});
    EXPECT_EQ(apply_to_copy({BlockId{}, writer->get_pages(), bytes}, change.twins), change.pages);
  });
  ::sigaltstack(&previous_stack, nullptr);
}

// ThreadSanitizer reports the races that these tests create on purpose.
#ifndef __SANITIZE_THREAD__

TEST(DiffContext, TwinThatChangesDuringEncodingYieldsAWellFormedRecord) {
  Random random(4);
  Change change = create_page_change(random);
  const std::array<Image, 3> versions{change.twins, change.pages,
                                      create_random_image(random, kPageSize)};
  const std::jthread writer([&](const std::stop_token& stop) {
    for (size_t i = 0; !stop.stop_requested(); ++i) {
      std::memcpy(change.twins.data(), versions[i % versions.size()].data(), kPageSize);
    }
  });
  for_each_target([&] {
    for (int attempt = 0; attempt < 3000; ++attempt) {
      const BlockDiff diff = encode_change(change, {kCodecs[attempt % kCodecs.size()]});
      ASSERT_NO_THROW(apply_to_copy(diff, Image(kPageSize)));
    }
  });
}

TEST(DiffContext, MergeLosesNoConcurrentWriteToAdjacentBytes) {
  std::array<Image, 2> versions{Image(kPageSize), Image(kPageSize)};
  for (size_t i = 0; i < kPageSize; i += 2) versions[1][i] = std::byte{1};
  for_each_target([&] {
    Image page(kPageSize);
    Image twin(kPageSize);
    const std::jthread merger([&](const std::stop_token& stop) {
      for (size_t i = 0; !stop.stop_requested(); ++i) {
        merge_page(versions[i % 2].data(), page.data(), twin.data());
      }
    });
    auto* bytes = reinterpret_cast<volatile uint8_t*>(page.data());
    size_t lost_write_count = 0;
    for (unsigned round = 0; round < 10000; ++round) {
      for (size_t i = 1; i < kPageSize; i += 2) {
        lost_write_count += bytes[i] != static_cast<uint8_t>(round);
        bytes[i] = round + 1;
      }
    }
    EXPECT_EQ(lost_write_count, 0);
  });
}

#endif

TEST(DiffContext, SelectionOfEveryRecordSharesTheBytes) {
  Random random(5);
  const BlockDiff diff = encode_change(create_block_change(random, 5), {Codec::masked});
  EXPECT_EQ(select_pages(diff, kAllPages).bytes.data(), diff.bytes.data());
}

TEST(DiffContextDeathTest, WriterRefusesDescendingIndices) {
  const Image twin(kPageSize);
  const Image page(kPageSize, std::byte{1});
  Image output(kMaxBlockDiffSize);
  BlockDiffWriter writer(output);
  writer.add_masked(3, page.data(), twin.data());
  EXPECT_DEATH(writer.add_masked(3, page.data(), twin.data()), "invariant violated");
}

}  // namespace
}  // namespace tidemark::test
