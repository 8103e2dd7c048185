#include "common/posix.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "common/memory_advice.h"
#include "common/pages.h"

namespace tidemark {
namespace {

std::atomic<bool> is_isolated = false;

// Chooses addresses in a range cyclically, and skips those that are occupied.
class RangeMapper {
 public:
  explicit constexpr RangeMapper(AddressRange range) : range_(range) {}

  void* map_memory(size_t size, int protection, int flags, int descriptor, size_t offset) {
    // The distance doubles after each collision, so that a long occupied part takes few attempts.
    for (size_t stride = (size / kHugePageSize + 1) * kHugePageSize; stride < range_.size();
         stride *= 2) {
      const uintptr_t address = range_.begin + next_offset_.fetch_add(stride) % range_.size();
      if (address + size > range_.end) continue;
      void* const result =
          ::mmap(reinterpret_cast<void*>(address), size, protection, flags | MAP_FIXED_NOREPLACE,
                 descriptor, static_cast<off_t>(offset));
      if (result != MAP_FAILED || errno != EEXIST) return result;
    }
    errno = ENOMEM;
    return MAP_FAILED;
  }

 private:
  AddressRange range_;
  std::atomic<uint64_t> next_offset_ = 0;
};

constinit RangeMapper heap_mapper(kLibraryHeapRange);
constinit RangeMapper library_mapper(kLibraryMappingRange);

void* map_memory(RangeMapper& mapper, void* address, size_t size, int protection, int flags,
                 int descriptor, size_t offset) {
  flags |= MAP_NORESERVE;
  return is_isolated && address == nullptr
             ? mapper.map_memory(size, protection, flags, descriptor, offset)
             : ::mmap(address, size, protection, flags, descriptor, static_cast<off_t>(offset));
}

}  // namespace

void isolate_library_resources() { is_isolated = true; }

int move_library_descriptor(int descriptor) {
  if (!is_isolated || descriptor < 0 || descriptor >= kFirstLibraryDescriptor) return descriptor;
  const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor);
  if (duplicate < 0) return descriptor;
  ::close(descriptor);
  return duplicate;
}

std::byte* map_library_memory(size_t size) {
  void* const result = map_memory(heap_mapper, nullptr, size, PROT_READ | PROT_WRITE,
                                  MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return result == MAP_FAILED ? nullptr : static_cast<std::byte*>(result);
}

uint64_t measure_file(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return status.st_blocks * S_BLKSIZE;
}

void check_file_size_limit(size_t size) {
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && size > limit.rlim_cur) {
    throw std::system_error(
        EFBIG, std::generic_category(),
        fmt::format("a sparse memory file of {} bytes with ulimit -f at {} bytes", size,
                    limit.rlim_cur));
  }
}

FileDescriptor create_memory_file(const char* name, size_t size) {
  check_file_size_limit(size);
  FileDescriptor file(check_system_call(::memfd_create(name, MFD_CLOEXEC), "memfd_create"));
  check_system_call(::ftruncate(file.get(), static_cast<off_t>(size)),
                    fmt::format("resizing {} to {} bytes", name, size));
  return file;
}

void extend_memory_file(int descriptor, size_t size) {
  if (struct stat status{};
      ::fstat(descriptor, &status) == 0 && std::cmp_greater_equal(status.st_size, size))
    return;
  check_file_size_limit(size);
  // Unlike ftruncate(), this never shrinks the file. It allocates the last page.
  check_system_call(TEMP_FAILURE_RETRY(::fallocate(descriptor, 0, static_cast<off_t>(size - 1), 1)),
                    fmt::format("extending a memory file to {} bytes", size));
}

void exclude_from_fork(std::byte* address, size_t size) {
  check_system_call(::madvise(address, size, MADV_DONTFORK), "MADV_DONTFORK");
}

void remap_file(std::byte* address, size_t size, int protection, int descriptor, size_t offset) {
  Mapping(size, protection, MAP_SHARED | MAP_FIXED, descriptor, offset, address).release();
  exclude_from_fork(address, size);
}

void punch_hole(int descriptor, size_t offset, size_t size) {
  check_system_call(::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                static_cast<off_t>(offset), static_cast<off_t>(size)),
                    "freeing pages");
}

bool collapse_memory(std::byte* address) {
  // The kernel does not collapse a range that has only holes.
  ::madvise(address, kPageSize, MADV_POPULATE_READ);
  return ::madvise(address, kHugePageSize, MADV_COLLAPSE) == 0;
}

Mapping Mapping::map_aligned(size_t size, int protection, int descriptor, size_t offset) {
  Mapping reservation(size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  const size_t gap = -reinterpret_cast<uintptr_t>(reservation.data_) % kHugePageSize;
  Mapping aligned(size, protection, MAP_SHARED | MAP_FIXED, descriptor, offset,
                  reservation.data_ + gap);
  ::munmap(aligned.data_ + size, kHugePageSize - gap);
  reservation.size_ = gap;
  return aligned;
}

void Mapping::clear_part(size_t offset, size_t size) const {
  const size_t head_size = std::min(size, -offset % kPageSize);
  const size_t tail_size = (size - head_size) % kPageSize;
  std::fill_n(data_ + offset, head_size, std::byte{});
  std::fill_n(data_ + offset + size - tail_size, tail_size, std::byte{});
  if (head_size + tail_size == size) return;
  std::byte* const pages = data_ + offset + head_size;
  const size_t pages_size = size - head_size - tail_size;
  if (::madvise(pages, pages_size, MADV_DONTNEED) == 0) return;
  // The program has called mlockall().
  ::munlock(pages, pages_size);
  check_system_call(::madvise(pages, pages_size, MADV_DONTNEED), "MADV_DONTNEED");
}

Mapping::Mapping(size_t size, int protection, int flags, int descriptor, size_t offset,
                 void* address) {
  void* result = map_memory(library_mapper, address, size, protection, flags, descriptor, offset);
  if (result == MAP_FAILED) {
    const int error = errno;
    throw std::system_error(error, std::generic_category(),
                            fmt::format("mapping {} bytes of address space at {} (see ulimit -v "
                                        "and vm.overcommit_memory, or vm.max_map_count)",
                                        size, address));
  }
  data_ = static_cast<std::byte*>(result);
  size_ = size;
  ::madvise(data_, size_, MADV_DONTDUMP);
}

}  // namespace tidemark
