#include "worker/tiles/window_memory.h"

#include <algorithm>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// MADV_GUARD_INSTALL, which older headers lack.
constexpr int kInstallGuardAdvice = 102;

// Unlike the C library's functions, this does not trap into the call filter.
template <class... Arguments>
long call_or_throw(const char* name, long number, Arguments... arguments) {
  const long result = call_kernel(number, arguments...);
  if (result < 0) throw std::system_error(static_cast<int>(-result), std::generic_category(), name);
  return result;
}

}  // namespace

WindowMemory::WindowMemory(WindowFile& file, std::byte* address, size_t size, size_t twin_size)
    : file_(file), file_offset_(file.size_bytes), size_(size) {
  const int descriptor = file.descriptor.get();
  check_file_size_limit(file_offset_ + size);
  call_or_throw("ftruncate", SYS_ftruncate, descriptor, file_offset_ + size);
  view_ = {size, PROT_NONE, MAP_SHARED | MAP_FIXED_NOREPLACE, descriptor, file_offset_, address};
  if (view_.data() != address) throw std::system_error(EEXIST, std::generic_category(), "mmap");
  alias_ = Mapping::map_aligned(size, PROT_READ | PROT_WRITE, descriptor, file_offset_);
  scratch_ = {size / kPageSize + twin_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS};
  for (const Mapping* mapping : {&view_, &alias_, &scratch_})
    exclude_from_fork(mapping->data(), mapping->size());
  file.size_bytes += size;
}

WindowMemory::~WindowMemory() {
  if (view_.data() == nullptr) return;
  punch_hole(file_.descriptor.get(), file_offset_, size_);
  file_.data_page_count -= data_page_count_;
}

void WindowMemory::abandon_mappings() {
  for (Mapping* mapping : {&view_, &alias_, &scratch_}) mapping->release();
}

void WindowMemory::protect_pages(PageRange pages, int protection) const {
  call_or_throw("mprotect (see vm.max_map_count)", SYS_mprotect,
                view_.data() + pages.begin * kPageSize, pages.size() * kPageSize, protection);
}

bool WindowMemory::guard_gaps(std::span<const PageRange> ranges) const {
  for (size_t index = 1; index < ranges.size(); ++index) {
    const PageRange gap{ranges[index - 1].end, ranges[index].begin};
    if (call_kernel(SYS_madvise, view_.data() + gap.begin * kPageSize, gap.size() * kPageSize,
                    kInstallGuardAdvice) != 0) {
      return false;
    }
  }
  return true;
}

size_t WindowMemory::seek_page(size_t page, int whence) const {
  const long offset =
      call_kernel(SYS_lseek, file_.descriptor.get(), file_offset_ + page * kPageSize, whence);
  if (offset == -ENXIO) return size_ / kPageSize;
  if (offset < 0)
    throw std::system_error(static_cast<int>(-offset), std::generic_category(), "lseek");
  return (offset - file_offset_) / kPageSize;
}

void WindowMemory::find_data_pages(PageRange pages) {
  std::byte* const flags = scratch_.data();
  for (size_t page = pages.begin; page < pages.end;) {
    if (flags[page] != std::byte{0}) {
      ++page;
    } else if (const size_t data_page = seek_page(page, SEEK_DATA); data_page != page) {
      page = data_page;
    } else {
      // The kernel may free a page that has only been read.
      volatile std::byte& first_byte = get_alias()[page * kPageSize];
      first_byte = std::byte{first_byte};
      flags[page] = std::byte{1};
      ++data_page_count_;
      ++file_.data_page_count;
    }
  }
}

bool WindowMemory::has_data(size_t offset, size_t size) const {
  return std::any_of(scratch_.data() + offset / kPageSize,
                     scratch_.data() + (offset + size - 1) / kPageSize + 1,
                     [](std::byte flag) { return flag != std::byte{0}; });
}

}  // namespace tidemark
