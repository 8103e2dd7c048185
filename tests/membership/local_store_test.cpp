#include "membership/store/local_store.h"

#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "membership/directory_test.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

class LocalStoreTest : public DirectoryTest {
 protected:
  static constexpr LocalStore::Capacity kCapacity{.max_value_size = 8192, .slot_count = 5};

  LocalStore open_store() const {
    fs::create_directories(get_store_directory());
    return {get_store_directory() / "membership", kCapacity};
  }
};

TEST_F(LocalStoreTest, SwapsOnlyTheExpectedVersion) {
  LocalStore store = open_store();
  const std::string largest_value(kCapacity.max_value_size, '\xff');
  EXPECT_FALSE(store.read_value().has_value());
  EXPECT_FALSE(store.compare_and_swap(1, "early"));
  EXPECT_TRUE(store.compare_and_swap(0, ""));
  EXPECT_FALSE(store.compare_and_swap(0, "late"));
  EXPECT_TRUE(store.compare_and_swap(1, largest_value));
  EXPECT_THROW((void)store.compare_and_swap(2, largest_value + "x"), StoreUnavailable);
  const StoredValue stored = open_store().read_value().value();
  EXPECT_EQ(stored.version, 2);
  EXPECT_EQ(stored.value, largest_value);
}

TEST_F(LocalStoreTest, ConcurrentAppendsAreNeitherLostNorRepeated) {
  constexpr int kAppendCount = 2000;
  const std::string letters = "abcd";
  std::vector<std::jthread> threads;
  for (const char letter : letters) {
    threads.emplace_back([this, letter] {
      LocalStore store = open_store();
      for (int count = 0; count < kAppendCount;) {
        const StoredValue stored = store.read_value().value_or(StoredValue{});
        ASSERT_EQ(stored.value.size(), stored.version);
        if (store.compare_and_swap(stored.version, letter + stored.value)) ++count;
      }
    });
  }
  threads.clear();
  const std::string value = open_store().read_value().value().value;
  for (const char letter : letters) EXPECT_EQ(std::ranges::count(value, letter), kAppendCount);
}

TEST_F(LocalStoreTest, PausedAndKilledWritersBlockNoSwap) {
  LocalStore store = open_store();
  const auto get_version = [](LocalStore& user) {
    return user.read_value().value_or(StoredValue{}).version;
  };
  for (int round = 0; round < 50; ++round) {
    const uint64_t first_version = get_version(store);
    const pid_t writer = check_system_call(::fork(), "fork");
    if (writer == 0) {
      LocalStore other = open_store();
      while (true) std::ignore = other.compare_and_swap(get_version(other), "other");
    }
    while (get_version(store) == first_version) std::this_thread::yield();
    ::kill(writer, SIGSTOP);
    ::waitpid(writer, nullptr, WUNTRACED);
    EXPECT_TRUE(store.compare_and_swap(get_version(store), "own"));
    ::kill(writer, SIGKILL);
    ::waitpid(writer, nullptr, 0);
  }
}

TEST_F(LocalStoreTest, LaterUserFindsTheDeletedFile) {
  LocalStore store = open_store();
  ASSERT_TRUE(store.compare_and_swap(0, "first"));
  fs::remove_all(get_store_directory());
  EXPECT_TRUE(store.compare_and_swap(1, "second"));
  EXPECT_TRUE(open_store().compare_and_swap(2, "third"));
  EXPECT_EQ(store.read_value().value().value, "third");
}

TEST_F(LocalStoreTest, ConcurrentUsersWithDifferentParentDirectoriesShareOneFile) {
  std::array<std::optional<LocalStore>, 8> stores;
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < stores.size(); ++index) {
    const fs::path directory =
        get_store_directory() / std::to_string(index) / get_store_directory().filename();
    fs::create_directories(directory);
    threads.emplace_back([&store = stores[index], directory] {
      store.emplace(directory / "membership", kCapacity);
    });
  }
  threads.clear();
  for (size_t index = 0; index < stores.size(); ++index) {
    EXPECT_TRUE(stores[index]->compare_and_swap(index, "value"));
  }
}

TEST_F(LocalStoreTest, TruncatedFileIsUnavailableAndNotEmpty) {
  LocalStore store = open_store();
  ASSERT_TRUE(store.compare_and_swap(0, "first"));
  fs::resize_file(get_store_directory() / "membership", 0);
  EXPECT_THROW(store.read_value(), StoreUnavailable);
  EXPECT_THROW((void)store.compare_and_swap(0, ""), StoreUnavailable);
}

}  // namespace
}  // namespace tidemark
