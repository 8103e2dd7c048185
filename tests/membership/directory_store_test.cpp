#include "membership/store/directory_store.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <functional>
#include <future>
#include <thread>
#include <utility>

#include "membership/directory_test.h"
#include "support/process.h"

namespace {

// Replaces the next rename() of this thread. Its argument performs the real one.
thread_local std::function<int(const std::function<int()>&)> rename_hook;
// Imitates an NFS server that waits for the lease of a failed client.
std::atomic<bool> are_removals_blocked = false;

}  // namespace

extern "C" int unlinkat(int directory, const char* path, int flags) noexcept {
  are_removals_blocked.wait(true);
  return static_cast<int>(::syscall(SYS_unlinkat, directory, path, flags));
}

extern "C" int remove(const char* path) noexcept {
  return unlinkat(AT_FDCWD, path, 0) == 0 ? 0 : unlinkat(AT_FDCWD, path, AT_REMOVEDIR);
}

extern "C" int rename(const char* source, const char* target) noexcept {
  const auto rename_file = [&] { return ::renameat(AT_FDCWD, source, AT_FDCWD, target); };
  const auto hook = std::exchange(rename_hook, nullptr);
  return hook ? hook(rename_file) : rename_file();
}

namespace tidemark {
namespace {

namespace fs = std::filesystem;

class DirectoryStoreTest : public DirectoryTest {
 protected:
  void swap_elsewhere(uint64_t swap_count) {
    DirectoryStore other(get_store_directory());
    const uint64_t first = other.read_value().value_or(StoredValue{}).version;
    for (uint64_t version = first; version < first + swap_count; ++version) {
      ASSERT_TRUE(other.compare_and_swap(version, "other"));
    }
  }

  // The identity, the register, its head, and one record with its directory remain.
  void wait_until_pruned() const {
    test::wait_until(
        [&] {
          try {
            return std::distance(fs::recursive_directory_iterator(get_store_directory()), {}) == 5;
          } catch (const fs::filesystem_error&) {
            return false;
          }
        },
        "the removal of the superseded records");
  }

  DirectoryStore store_{get_store_directory()};
};

TEST_F(DirectoryStoreTest, SwapsOnlyTheExpectedVersion) {
  const std::string binary_value("a\0\r\n\xff", 5);
  EXPECT_EQ(fs::status(get_store_directory()).permissions(), fs::perms::owner_all);
  EXPECT_FALSE(store_.read_value().has_value());
  EXPECT_FALSE(store_.compare_and_swap(1, "early"));
  EXPECT_TRUE(store_.compare_and_swap(0, ""));
  EXPECT_FALSE(store_.compare_and_swap(0, "late"));
  EXPECT_TRUE(store_.compare_and_swap(1, binary_value));
  const StoredValue stored = DirectoryStore(get_store_directory()).read_value().value();
  EXPECT_EQ(stored.version, 2);
  EXPECT_EQ(stored.value, binary_value);
}

TEST_F(DirectoryStoreTest, IdentityIsEqualOnlyInTheSameDirectory) {
  EXPECT_EQ(DirectoryStore(get_store_directory()).get_identity(), store_.get_identity());
  EXPECT_NE(DirectoryStore(get_store_directory().replace_filename("other")).get_identity(),
            store_.get_identity());
}

TEST_F(DirectoryStoreTest, DirectoryThatOtherUsersCanChangeIsRefused) {
  fs::permissions(get_store_directory(), fs::perms::all);
  EXPECT_THROW(DirectoryStore{get_store_directory()}, std::system_error);
}

TEST_F(DirectoryStoreTest, ConcurrentIncrementsAreNeitherLostNorRepeated) {
  constexpr int kThreadCount = 4;
  constexpr int kIncrementCount = 25;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      DirectoryStore store(get_store_directory());
      const char letter = static_cast<char>('a' + index);
      while (true) {
        try {
          const StoredValue stored = store.read_value().value_or(StoredValue{});
          if (std::count(stored.value.begin(), stored.value.end(), letter) == kIncrementCount)
            return;
          const bool is_installed = store.compare_and_swap(stored.version, stored.value + letter);
          EXPECT_EQ(store.read_value().value().value.at(stored.version) == letter, is_installed);
        } catch (const StoreUnavailable&) {
          continue;
        }
      }
    });
  }
  threads.clear();
  EXPECT_EQ(store_.read_value()->version, kThreadCount * kIncrementCount);
  wait_until_pruned();
}

TEST_F(DirectoryStoreTest, SwapThatWasPausedBeforeItsRenameLoses) {
  for (const uint64_t version : {0, 5}) {
    rename_hook = [&](const auto& rename_file) {
      swap_elsewhere(5);
      return rename_file();
    };
    EXPECT_FALSE(store_.compare_and_swap(version, "stale"));
    EXPECT_EQ(store_.read_value()->value, "other");
    wait_until_pruned();
  }
}

TEST_F(DirectoryStoreTest, SwapThatWasPausedBeyondTheHistoryHasNoEffect) {
  swap_elsewhere(1);
  rename_hook = [&](const auto& rename_file) {
    swap_elsewhere(70);
    return rename_file();
  };
  EXPECT_THROW((void)store_.compare_and_swap(1, "stale"), StoreUnavailable);
  EXPECT_EQ(store_.read_value()->version, 71);
  swap_elsewhere(1);
  wait_until_pruned();
}

TEST_F(DirectoryStoreTest, SwapsDoNotWaitForTheRemovalOfOldRecords) {
  are_removals_blocked = true;
  auto swaps = std::async(std::launch::async, [&] { swap_elsewhere(4); });
  EXPECT_EQ(swaps.wait_for(test::kDeadline), std::future_status::ready);
  are_removals_blocked = false;
  are_removals_blocked.notify_all();
  swaps.get();
  wait_until_pruned();
}

TEST_F(DirectoryStoreTest, RecordOfAnEarlierReleaseIsReadAndReplaced) {
  swap_elsewhere(1);
  const fs::path record_path = get_store_directory() / "record";
  for (const auto& entry : fs::directory_iterator(get_store_directory() / "register")) {
    if (!entry.is_directory()) continue;
    fs::rename(entry.path() / "record", record_path);
    fs::remove(entry.path());
    fs::rename(record_path, entry.path());
    break;
  }
  EXPECT_EQ(store_.read_value().value().value, "other");
  EXPECT_TRUE(store_.compare_and_swap(1, "mine"));
  wait_until_pruned();
}

TEST_F(DirectoryStoreTest, RetransmittedRenameIsRecognizedAsSuccess) {
  for (const uint64_t version : {0, 4}) {
    rename_hook = [&](const auto& rename_file) {
      EXPECT_EQ(rename_file(), 0);
      swap_elsewhere(3);
      return rename_file();
    };
    EXPECT_TRUE(store_.compare_and_swap(version, "mine"));
    EXPECT_EQ(rename_hook, nullptr);
  }
}

TEST_F(DirectoryStoreTest, DamagedOrMissingStoreIsUnavailableAndNotEmpty) {
  swap_elsewhere(1);
  for (const auto& entry : fs::directory_iterator(get_store_directory() / "register")) {
    std::ofstream(entry.path() / "record") << "garbage";
  }
  EXPECT_THROW(store_.read_value(), StoreUnavailable);
  fs::remove_all(get_store_directory());
  EXPECT_THROW(store_.read_value(), StoreUnavailable);
  EXPECT_THROW((void)store_.compare_and_swap(0, ""), StoreUnavailable);
}

TEST_F(DirectoryStoreTest, RenamedAndReplacedDirectoryStaysInUse) {
  swap_elsewhere(1);
  const fs::path moved_path = get_store_directory().replace_filename("moved");
  fs::rename(get_store_directory(), moved_path);
  swap_elsewhere(3);
  EXPECT_TRUE(store_.compare_and_swap(1, "second"));
  EXPECT_EQ(DirectoryStore(moved_path).read_value().value().value, "second");
}

}  // namespace
}  // namespace tidemark
