#include "worker/tiles/window_memory.h"

#include <algorithm>
#include <cstring>

#include "common/valgrind.h"
#include "restart/system/raw_system_call.h"
#include "worker/memory/address_space.h"
#include "worker/memory/twin_store.h"

namespace tidemark {
namespace {

// MADV_GUARD_INSTALL, which older headers lack.
constexpr int kInstallGuardAdvice = 102;

// By WindowAccess.
constexpr std::array kProtections{PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE};

// Unlike the C library's functions, this does not trap into the call filter.
template <class... Arguments>
long call_or_throw(const char* name, long number, Arguments... arguments) {
  const long result = call_kernel(number, arguments...);
  if (result < 0) throw std::system_error(static_cast<int>(-result), std::generic_category(), name);
  return result;
}

}  // namespace

WindowMemory::WindowMemory(WindowFile& file, std::byte* address, PageRange extents,
                           size_t twin_size)
    : file_(file),
      address_(address),
      extents_(extents),
      file_offset_(file.size_bytes - extents.begin * kPageSize) {
  const int descriptor = file.descriptor.get();
  const size_t size = extents.size() * kPageSize;
  check_file_size_limit(file.size_bytes + size);
  call_or_throw("ftruncate", SYS_ftruncate, descriptor, file.size_bytes + size);
  for (size_t index = 0; index < mappings_.size(); ++index) {
    mappings_[index] =
        map_file_part(descriptor, file.size_bytes, size, kProtections[index],
                      get_mapping(static_cast<WindowAccess>(index)) + extents.begin * kPageSize);
  }
  scratch_ = {extents.end + twin_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS};
  file.size_bytes += size;
}

WindowMemory::~WindowMemory() {
  if (scratch_.data() == nullptr) return;
  punch_hole(file_.descriptor.get(), file_offset_ + extents_.begin * kPageSize,
             extents_.size() * kPageSize);
  file_.data_page_count -= data_page_count_;
}

void WindowMemory::abandon_mappings() {
  for (Mapping& mapping : mappings_) mapping.release();
  scratch_.release();
}

void WindowMemory::protect_pages(PageRange pages, WindowAccess access) const {
  call_or_throw("mprotect (see vm.max_map_count)", SYS_mprotect,
                get_mapping(WindowAccess::none) + pages.begin * kPageSize, pages.size() * kPageSize,
                kProtections[to_index(access)]);
}

void WindowMemory::move_pages(PageRange extents, WindowAccess old_access,
                              WindowAccess access) const {
  const auto move_mapping = [&](WindowAccess source, WindowAccess target) {
    if (source == target) return;
    const size_t offset = extents.begin * kPageSize;
    const size_t size = extents.size() * kPageSize;
    call_or_throw("mremap (see vm.max_map_count)", SYS_mremap, get_mapping(source) + offset, size,
                  size, MREMAP_MAYMOVE | MREMAP_FIXED, get_mapping(target) + offset);
  };
  move_mapping(WindowAccess::none, old_access);
  move_mapping(access, WindowAccess::none);
}

bool WindowMemory::guard_gaps(PageRange extents, std::span<const PageRange> ranges) const {
  // Memcheck would report each page fault at the addresses that move_pages() leaves unmapped.
  if (is_under_valgrind()) return false;
  for (size_t index = 0; index <= ranges.size(); ++index) {
    const PageRange gap{index == 0 ? extents.begin : ranges[index - 1].end,
                        index == ranges.size() ? extents.end : ranges[index].begin};
    if (gap.size() == 0) continue;
    for (const WindowAccess access : {WindowAccess::read, WindowAccess::write}) {
      if (call_kernel(SYS_madvise, get_mapping(access) + gap.begin * kPageSize,
                      gap.size() * kPageSize, kInstallGuardAdvice) != 0) {
        return false;
      }
    }
  }
  return true;
}

size_t WindowMemory::seek_page(size_t page, int whence) const {
  const long offset =
      call_kernel(SYS_lseek, file_.descriptor.get(), file_offset_ + page * kPageSize, whence);
  if (offset == -ENXIO) return extents_.end;
  if (offset < 0)
    throw std::system_error(static_cast<int>(-offset), std::generic_category(), "lseek");
  return (offset - file_offset_) / kPageSize;
}

void WindowMemory::add_data_page(size_t page) {
  // The kernel may free a page that has only been read.
  volatile std::byte& first_byte = get_alias()[page * kPageSize];
  first_byte = std::byte{first_byte};
  std::byte* const flags = scratch_.data();
  flags[page] = std::byte{1};
  ++data_page_count_;
  ++file_.data_page_count;
  const PageRange extent = get_aligned_range(page, kPagesPerExtent);
  if (std::memchr(flags + extent.begin, 0, extent.size()) != nullptr) return;
  for (const WindowAccess access : {WindowAccess::write, WindowAccess::read})
    collapse_memory(get_mapping(access) + extent.begin * kPageSize);
}

void WindowMemory::allocate_extents(PageRange extents) {
  extents.for_each_extent([&](PageRange extent) {
    if (!collapse_memory(get_alias() + extent.begin * kPageSize)) return;
    for (size_t page = extent.begin; page < extent.end; ++page) add_data_page(page);
  });
}

bool WindowMemory::has_zero_page(PageRange pages, WindowAccess access) const {
  const std::byte* const alias =
      get_mapping(access == WindowAccess::write ? WindowAccess::read : WindowAccess::write);
  for (size_t page = pages.begin; page < pages.end; ++page) {
    if (std::memcmp(alias + page * kPageSize, kZeroPage.data(), kPageSize) == 0) return true;
  }
  return false;
}

void WindowMemory::free_pages(PageRange pages) {
  const size_t offset = pages.begin * kPageSize;
  const size_t size = pages.size() * kPageSize;
  // move_pages() has left these addresses unmapped, where protect_pages() would fail.
  if (!is_under_valgrind()) {
    remap_file(get_mapping(WindowAccess::none) + offset, size, PROT_NONE, file_.descriptor.get(),
               file_offset_ + offset);
  }
  punch_hole(file_.descriptor.get(), file_offset_ + offset, size);
  const std::span flags(scratch_.data() + pages.begin, pages.size());
  const size_t count = std::ranges::count(flags, std::byte{1});
  std::ranges::fill(flags, std::byte{0});
  data_page_count_ -= count;
  file_.data_page_count -= count;
}

void WindowMemory::find_data_pages(PageRange pages) {
  std::byte* const flags = scratch_.data();
  for (size_t page = pages.begin; page < pages.end;) {
    if (flags[page] != std::byte{0}) {
      ++page;
    } else if (const size_t data_page = seek_page(page, SEEK_DATA); data_page != page) {
      page = data_page;
    } else {
      add_data_page(page);
    }
  }
}

bool WindowMemory::is_zero(size_t offset, size_t size) const {
  for (const size_t end = offset + size; offset < end; offset += size) {
    size = std::min(end - offset, kPageSize - offset % kPageSize);
    const bool has_data = scratch_.data()[offset / kPageSize] != std::byte{0};
    if (has_data && std::memcmp(get_alias() + offset, kZeroPage.data(), size) != 0) return false;
  }
  return true;
}

}  // namespace tidemark
