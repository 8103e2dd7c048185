// Rank 1 tries to change the mapping of a region that rank 0 has written.
#include <sys/mman.h>

#include "common/pages.h"
#include "shared_bytes.h"

namespace tidemark::test {
namespace {

constexpr size_t kSize = 1 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kPrivateFlags = MAP_PRIVATE | MAP_ANONYMOUS;

int get_error(int result) { return result == 0 ? 0 : errno; }
int get_error(const void* result) { return result != MAP_FAILED ? 0 : errno; }

void change_mapping(char* region) {
  EXPECT_EQ(get_error(::mprotect(region, kSize, PROT_READ)), EACCES);
  EXPECT_EQ(get_error(::mprotect(region, kSize, kReadWrite)), 0);
  EXPECT_EQ(get_error(::pkey_mprotect(region, kSize, PROT_READ, -1)), EACCES);
  EXPECT_EQ(get_error(::madvise(region, kSize, MADV_REMOVE)), EINVAL);
  EXPECT_EQ(get_error(::madvise(region, kSize, MADV_DONTNEED)), 0);
  EXPECT_EQ(get_error(::madvise(region, kSize, MADV_DOFORK)), 0);
  EXPECT_EQ(get_error(::mprotect(region, 0, PROT_READ)), 0);
  EXPECT_EQ(get_error(::munmap(region, kSize)), EINVAL);
  EXPECT_EQ(get_error(::mremap(region, kSize, kPageSize, 0)), EINVAL);
  EXPECT_EQ(get_error(::mmap(region, kSize, kReadWrite, kPrivateFlags | MAP_FIXED, -1, 0)), EINVAL);
  void* const memory = ::mmap(nullptr, kSize, kReadWrite, kPrivateFlags, -1, 0);
  EXPECT_EQ(get_error(::mremap(memory, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, region)),
            EINVAL);
  EXPECT_EQ(get_error(::mprotect(memory, kSize, PROT_READ)), 0);
  EXPECT_EQ(get_error(::munmap(memory, kSize)), 0);
}

TEST(Mappings, RegionKeepsItsContentsAndItsTracking) {
  std::string pattern = make_pattern(kSize);
  char* const region = map_remote_bytes(pattern);
  if (get_rank() == 1) {
    change_mapping(region);
    EXPECT_TRUE(pattern == region);
  }
  ASSERT_EQ(tdm_wait_barrier(), TDM_OK);
  if (get_rank() == 1) {
    change_mapping(region);
    region[0] = '!';
  }
  ASSERT_EQ(tdm_wait_barrier(), TDM_OK);
  pattern[0] = '!';
  EXPECT_TRUE(pattern == region);
}

}  // namespace
}  // namespace tidemark::test
