// Increments must have every change, also of the pages that they do not hash.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstring>
#include <thread>

#include "restart/image/memory_saver.h"

namespace tidemark {
namespace {

constexpr size_t kSize = size_t{2} << 20;

alignas(kImagePageSize) std::array<std::array<std::byte, kSize>, 3> static_arrays;

// The parameter says whether the images have a WriteMonitor, which Linux 4.18 lacks.
class IncrementTest : public testing::TestWithParam<bool> {
 protected:
  void save_images(int count) {
    for (int index = 0; index < count; ++index) {
      const MemorySaveResult result =
          save_memory(file_.get(), {}, shared_range_,
                      {.hashes = &hashes_,
                       .is_increment = end_offset_ != 0,
                       .write_monitor = GetParam() ? &monitor_ : nullptr});
      ASSERT_STREQ(result.error.data(), "");
      end_offset_ += result.size_bytes;
    }
  }

  // Saves an image, and returns whether it has the present contents of `memory`.
  template <class Memory>
  bool is_saved(const Memory& memory) {
    save_images(1);
    const auto begin = reinterpret_cast<uintptr_t>(memory.data());
    std::vector<std::byte> contents(memory.size());
    for (const ImageRegion& region : read_image_index(file_.get(), 0, end_offset_).regions) {
      for (const auto& [range, offset] : region.extents) {
        const uintptr_t first = std::max(range.begin, begin);
        const uintptr_t end = std::min(range.end, begin + memory.size());
        if (first >= end) continue;
        EXPECT_EQ(::pread(file_.get(), &contents[first - begin], end - first,
                          static_cast<off_t>(offset + first - range.begin)),
                  end - first);
      }
    }
    return std::memcmp(contents.data(), memory.data(), memory.size()) == 0;
  }

  static Mapping map_filled_memory(int value) {
    Mapping memory(kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    std::memset(memory.data(), value, kSize);
    return memory;
  }

  static bool is_write_protected(const std::byte* address) {
    const FileDescriptor pagemap(::open("/proc/self/pagemap", O_RDONLY));
    uint64_t entry = 0;
    const uintptr_t offset = reinterpret_cast<uintptr_t>(address) / kImagePageSize * sizeof entry;
    EXPECT_EQ(::pread(pagemap.get(), &entry, sizeof entry, static_cast<off_t>(offset)),
              sizeof entry);
    return (entry & WriteMonitor::kWriteProtectedBit) != 0;
  }

  const FileDescriptor file_ = create_memory_file("images", 0);
  PageHashes hashes_{1 << 18};
  WriteMonitor monitor_;
  AddressRange shared_range_;
  uint64_t end_offset_ = 0;
};

TEST_P(IncrementTest, HasEachKindOfWriteToAStablePage) {
  auto& memory = static_arrays[0];
  memory.fill(std::byte{1});
  const auto get_page = [&](size_t index) { return memory.data() + index * kImagePageSize; };
  std::memset(get_page(100), 0, 50 * kImagePageSize);
  save_images(5);
  EXPECT_EQ(is_write_protected(get_page(10)), GetParam() && monitor_.is_available());
  *get_page(10) = *get_page(120) = std::byte{2};
  EXPECT_TRUE(is_saved(memory)) << "after a store";
  const FileDescriptor random_device(::open("/dev/urandom", O_RDONLY));
  ASSERT_EQ(::read(random_device.get(), get_page(20), 64), 64);
  EXPECT_TRUE(is_saved(memory)) << "after a write of the kernel";
  ASSERT_EQ(::madvise(get_page(30), 2 * kImagePageSize, MADV_DONTNEED), 0);
  const std::byte first_byte = *static_cast<volatile std::byte*>(get_page(30));
  EXPECT_EQ(first_byte, std::byte{});
  EXPECT_TRUE(is_saved(memory)) << "after MADV_DONTNEED";
  // One of these stores follows the page's next protection.
  for (int count = 1; count <= 8; ++count) {
    *get_page(200 + 16 * count) = std::byte{3};
    EXPECT_TRUE(is_saved(memory)) << "after store " << count;
  }
}

TEST_P(IncrementTest, HasStablePagesThatReplaceOthers) {
  auto& [unused, target, source] = static_arrays;
  target.fill(std::byte{1});
  source.fill(std::byte{2});
  save_images(5);
  ASSERT_NE(::mremap(source.data(), kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, target.data()),
            MAP_FAILED);
  ASSERT_NE(::mmap(source.data(), kSize, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
            MAP_FAILED);
  for (size_t index = 1; index <= 10; ++index) {
    target[index * 16 * kImagePageSize] = std::byte{3};
    EXPECT_TRUE(is_saved(target)) << "after store " << index;
  }
}

TEST_P(IncrementTest, LetsTheProgramResizeAPartlyReplacedMapping) {
  auto* const memory = static_cast<std::byte*>(
      ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::memset(memory, 1, kSize);
  save_images(5);
  ASSERT_NE(::mmap(memory + kSize / 4, kSize / 4, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
            MAP_FAILED);
  void* const resized = ::mremap(memory, kSize, 2 * kSize, MREMAP_MAYMOVE);
  ASSERT_NE(resized, MAP_FAILED);
  ::munmap(resized, 2 * kSize);
}

TEST_P(IncrementTest, HasEachChangeOfAMappedFile) {
  std::string path = testing::TempDir() + "tidemark-mapped-XXXXXX";
  const FileDescriptor file(::mkstemp(path.data()));
  for (const int value : {1, 2})
    ASSERT_EQ(::write(file.get(), map_filled_memory(value).data(), kSize), kSize);
  const Mapping memory(kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get());
  save_images(2);
  *memory.data() = std::byte{3};
  EXPECT_TRUE(is_saved(memory)) << "after a store";
  ASSERT_EQ(::madvise(memory.data(), kSize, MADV_DONTNEED), 0);
  EXPECT_TRUE(is_saved(memory)) << "after MADV_DONTNEED";
  ASSERT_NE(::mmap(memory.data(), kSize, PROT_READ, MAP_PRIVATE | MAP_FIXED, file.get(), kSize),
            MAP_FAILED);
  EXPECT_TRUE(is_saved(memory)) << "after a mapping at another offset";
  ASSERT_EQ(::pwrite(file.get(), "new", 3, kSize), 3);
  EXPECT_TRUE(is_saved(memory)) << "after a write to the file";
  ::unlink(path.c_str());
}

TEST_P(IncrementTest, HasStoresThroughASharedMappingOfAMappedFile) {
  std::string path = testing::TempDir() + "tidemark-stored-XXXXXX";
  const FileDescriptor file(::mkstemp(path.data()));
  ASSERT_EQ(::ftruncate(file.get(), kSize), 0);
  const Mapping shared_memory(kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
  const auto shared_begin = reinterpret_cast<uintptr_t>(shared_memory.data());
  shared_range_ = {shared_begin, shared_begin + kSize};
  // Only the first store to a clean page changes the file's timestamps, which then become old.
  std::memset(shared_memory.data(), 1, kSize);
  std::this_thread::sleep_for(std::chrono::seconds(4));
  const Mapping memory(kSize, PROT_READ, MAP_PRIVATE, file.get());
  save_images(2);
  std::memset(shared_memory.data(), 2, kSize);
  EXPECT_TRUE(is_saved(memory));
  ::unlink(path.c_str());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutMonitor, IncrementTest, testing::Bool());

}  // namespace
}  // namespace tidemark
