// The pages between the rows of a column strip must fault, whichever features the kernel has.
#include <random>

#include "support/kernel_features.h"
#include "worker/worker_fixture.h"

namespace tidemark::test {
namespace {

// Byte 0 of each page belongs to the worker, and byte 1 to a remote one.
class Holes : public WorkerFixture, public ::testing::WithParamInterface<KernelFeatures> {
 protected:
  static constexpr size_t kUsedPageCount = 8 * kPagesPerExtent;
  static constexpr size_t kStride = 23;

  void update_page(size_t page) {
    if (random_() % 2 == 0) get_byte(page) = ++model_[page][0];
    ASSERT_EQ(read_byte(page), model_[page][0]) << page;
    ASSERT_EQ(read_byte(page, 1), model_[page][1]) << page;
  }

  void run_steps() {
    // The strip starts as a remnant of huge pages in the first half, and among holes in the second.
    for (size_t page = 0; page < kUsedPageCount / 2; ++page) get_byte(page) = ++model_[page][0];
    wait_barrier();
    for (int step = 0; step < 10; ++step) {
      for (size_t page = 0; page < kUsedPageCount; page += kStride) {
        update_page(page);
        if (random_() % 32 == 0) update_page((page + random_() % kStride) % kUsedPageCount);
      }
      for (size_t page = 0; page < kUsedPageCount; ++page) {
        if (random_() % 2 == 0) commit_remote_byte(page, 1, ++model_[page][1]);
      }
      node_.access_state([&](NodeState& state) { state.refreshes_pages = step % 3 != 0; });
      wait_barrier();
    }
  }

  std::vector<std::array<uint8_t, 2>> model_{kUsedPageCount};
  std::mt19937 random_{1};
};

INSTANTIATE_TEST_SUITE_P(Kernels, Holes, ::testing::ValuesIn(kKernelVariants),
                         [](const auto& info) { return info.param.name; });

TEST_P(Holes, AccessesBesideAColumnStripMatchAModel) {
  std::async(std::launch::async, [this] {
    restrict_thread(GetParam());
    run_steps();
  }).get();
  for (size_t page = 0; page < kUsedPageCount; ++page) {
    ASSERT_EQ(read_committed_byte(page), model_[page][0]) << page;
  }
}

}  // namespace
}  // namespace tidemark::test
