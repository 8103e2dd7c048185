// Replays handwritten logs of one interval, in which page 0 is opened. The program's stores to it
// must match the recorded ones wherever the page is at the commit.
#include "worker/restart/replayer.h"

#include <gmock/gmock.h>

#include "diff/page_codec.h"

namespace tidemark {
namespace {

constexpr uint64_t kBaseAddress = uint64_t{0x2000} << 32;
constexpr PageSet kPage{BlockId{0}, 1};
constexpr const char* kDivergence =
    "diverged at commit 1: the program has written other values within bytes 0 to 4095";

using Page = std::array<std::byte, kPageSize>;

[[noreturn]] void exit_with_reason(const std::string& reason) {
  std::fputs(reason.c_str(), stderr);
  std::_Exit(1);
}

// The events that end the page's first segment.
enum class PageFate { invalidated, dropped, evicted, replaced, zeroed, merged_and_invalidated };

class ReplayedStore : public testing::TestWithParam<PageFate> {
 protected:
  ReplayedStore() {
    append_record(InputKind::whole_pages, kPage, contents_);
    append_record(InputKind::valid_pages, kPage);
    if (GetParam() == PageFate::evicted) append_record(InputKind::dropped_pages, kPage);
    append_grant(1);
    if (GetParam() == PageFate::merged_and_invalidated) {
      append_remote_change();
    } else if (GetParam() != PageFate::evicted) {
      append_record(InputKind::invalid_pages, kPage);
      if (GetParam() != PageFate::invalidated) append_record(InputKind::dropped_pages, kPage);
    }
    append_grant(2);
    OpenedBlock opened{kPage.block, kPage.pages};
    if (GetParam() == PageFate::replaced || GetParam() == PageFate::zeroed) {
      const bool is_zero = GetParam() == PageFate::zeroed;
      append_record(is_zero ? InputKind::zero_pages : InputKind::whole_pages, kPage,
                    std::span(contents_).first(is_zero ? 0 : kPageSize));
      append_record(InputKind::valid_pages, kPage);
      opened.hashed_pages = kPage.pages;
      opened.hash = to_block_hash_term(0, hash_page(contents_.data()));
    } else if (GetParam() == PageFate::merged_and_invalidated) {
      append_record(InputKind::invalid_pages, kPage);
    }
    const LoggedCommit commit{CommitKind::release, LockId{1}, hash_contributions({}), {opened}};
    append_record(InputKind::commit, {}, encode_value(commit).get_view());
  }

  // Stores the two values in the first two segments, and exits with 0 after the commit.
  [[noreturn]] void replay_stores(std::byte first_value, std::byte second_value) const {
    const PageRange pages{0, kPagesPerBlock};
    const RegionMap regions{{pages.end, {pages, "words", kBlockSize}}};
    Replayer replayer({{}, log_, 1, kBaseAddress, uint64_t{1} << 30}, {}, regions,
                      exit_with_reason);
    const SignalBlocker signal_blocker;
    const auto store_value = [&](std::byte value) {
      replayer.handle_fault({0, pages, /*is_known_write=*/true, /*is_bus_error=*/false});
      *reinterpret_cast<volatile std::byte*>(kBaseAddress) = value;
    };
    store_value(first_value);
    replayer.acquire_lock(LockId{1}, signal_blocker, kNoDeadline);
    if (second_value != first_value) store_value(second_value);
    replayer.acquire_lock(LockId{2}, signal_blocker, kNoDeadline);
    replayer.commit_interval({CommitKind::release, LockId{1}});
    std::_Exit(0);
  }

 private:
  void append_record(InputKind kind, PageSet pages, std::span<const std::byte> payload = {}) {
    const InputHeader header{kind, static_cast<uint32_t>(payload.size()), pages.pages, pages.block};
    for (const auto bytes : {std::as_bytes(std::span(&header, 1)), payload})
      log_.insert(log_.end(), bytes.begin(), bytes.end());
  }
  void append_grant(uint64_t lock_id) {
    append_record(InputKind::grant, {}, encode_value(LoggedGrant{LockId{lock_id}}).get_view());
  }
  void append_remote_change() {
    Page changed = contents_;
    changed[800] = std::byte{7};
    std::array<std::byte, kRecordCapacity> record{};
    const size_t size = encode_masked_record(changed.data(), contents_.data(), record.data());
    append_record(InputKind::masked_page, kPage, std::span(record).first(size));
  }

  const Page contents_{};
  std::vector<std::byte> log_;
};

TEST_P(ReplayedStore, DivergesIfItChangesThePage) {
  EXPECT_EXIT(replay_stores(std::byte{42}, std::byte{42}), testing::ExitedWithCode(1), kDivergence);
}

TEST_P(ReplayedStore, PassesIfItLeavesThePageUnchanged) {
  // The recorded process may also have undone its store after another rank's change.
  const std::byte first_value{GetParam() == PageFate::merged_and_invalidated};
  EXPECT_EXIT(replay_stores(first_value, std::byte{0}), testing::ExitedWithCode(0), "");
}

INSTANTIATE_TEST_SUITE_P(, ReplayedStore,
                         testing::Values(PageFate::invalidated, PageFate::dropped,
                                         PageFate::evicted, PageFate::replaced, PageFate::zeroed,
                                         PageFate::merged_and_invalidated));

TEST(ReplayedCheckedRecord, ChangesOnlyAPageThatHasItsBase) {
  const Page base{};
  Page changed = base;
  std::fill_n(&changed[800], 1600, std::byte{7});
  std::array<std::byte, kRecordCapacity> buffer{};
  const size_t size = encode_checked_record(changed.data(), base.data(), {800, 2400},
                                            DeltaEffort::fastest, buffer.data());
  const InputRecord record{InputKind::checked_page, kPage, std::span(buffer).first(size)};
  ReplayView view(kBaseAddress, uint64_t{1} << 30, nullptr);
  view.apply_record({InputKind::whole_pages, kPage, base});
  view.apply_record(record);
  EXPECT_EQ(view.hash_pages(kPage), hash_page(changed.data()));
  EXPECT_THAT([&] { view.apply_record(record); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("other contents")));
}

}  // namespace
}  // namespace tidemark
