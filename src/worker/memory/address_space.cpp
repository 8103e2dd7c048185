#include "worker/memory/address_space.h"

#include <fmt/format.h>

#include "channel/node_memory.h"
#include "common/memory_advice.h"
#include "common/valgrind.h"
#include "worker/memory/worker_error.h"

namespace tidemark {
namespace {

// MADV_GUARD_INSTALL and MADV_GUARD_REMOVE, which older headers lack.
constexpr int kInstallGuardAdvice = 102;
constexpr int kRemoveGuardAdvice = 103;

}  // namespace

Mapping map_file_part(int descriptor, size_t offset, size_t size, int protection,
                      std::byte* address) {
  // After a replay, the program's threads already use these addresses. Valgrind restores no
  // process, and its Memcheck would report each page fault in a range that was never accessible.
  const int first_protection = is_under_valgrind() ? protection | PROT_READ : protection;
  Mapping part(size, first_protection, MAP_SHARED | MAP_FIXED_NOREPLACE, descriptor, offset,
               address);
  // Valgrind takes that flag for a hint, and follows none beyond the range in which it allocates.
  if (part.data() != address)
    part = {size, first_protection, MAP_SHARED | MAP_FIXED, descriptor, offset, address};
  if (first_protection != protection)
    check_system_call(::mprotect(address, size, protection), "mprotect");
  exclude_from_fork(address, size);
  return part;
}

AddressSpace::AddressSpace(uint64_t base_address)
    : file_(create_memory_file("tidemark-worker", 0)),
      base_(reinterpret_cast<std::byte*>(base_address)),
      alias_({.chunk_count = kAddressSpaceSize / kChunkSize, .descriptor = file_.get()}) {
  reserve_pages(1);
}

void AddressSpace::check_growth(size_t size) const try {
  // The node has the same limits, and the larger file.
  check_file_size_limit(NodeMemory::get_file_size(reserved_size_ + size));
  const Mapping probe(size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
} catch (const std::system_error& error) {
  throw WorkerError(TDM_ERROR_OUT_OF_MEMORY,
                    fmt::format("the shared address space cannot grow from {} by {} bytes: {}",
                                reserved_size_.load(), size, error.what()));
}

void AddressSpace::reserve_pages(size_t end_page) {
  const size_t offset = reserved_size_;
  if (end_page * kPageSize <= offset) return;
  const size_t size = (end_page * kPageSize - offset + kChunkSize - 1) / kChunkSize * kChunkSize;
  check_growth(size);
  try {
    extend_memory_file(file_.get(), offset + size);
    view_parts_.push_back(map_file_part(file_.get(), offset, size, PROT_NONE, base_ + offset));
  } catch (const std::system_error& error) {
    throw WorkerError(TDM_ERROR_OUT_OF_MEMORY,
                      fmt::format("the shared address range at --base-address {} is occupied or "
                                  "unavailable in this process; choose another: {}",
                                  fmt::ptr(base_), error.what()));
  }
  reserved_size_ += size;
}

void AddressSpace::fill_pages(PageRange range, const std::byte* source) const {
  const size_t size = range.size() * kPageSize;
  for (size_t offset = 0; offset < size;) {
    offset += check_system_call(::pwrite(file_.get(), source + offset, size - offset,
                                         static_cast<off_t>(range.begin * kPageSize + offset)),
                                "storing pages");
  }
}

void AddressSpace::populate_pages(PageRange range) const {
  // After a failure, ordinary faults populate the pages.
  ::madvise(get_address(range.begin), range.size() * kPageSize, MADV_POPULATE_READ);
}

bool AddressSpace::collapse_alias(PageRange extent) const {
  return collapse_memory(get_alias(extent.begin));
}

bool AddressSpace::collapse_extent(PageRange extent) const {
  return collapse_memory(get_address(extent.begin));
}

bool AddressSpace::install_guards(PageRange range) const {
  std::byte* const address = get_address(range.begin);
  if (::madvise(address, range.size() * kPageSize, kInstallGuardAdvice) == 0) return true;
  // The kernel has installed the markers that precede a locked part of `range`.
  ::madvise(address, range.size() * kPageSize, kRemoveGuardAdvice);
  return false;
}

void AddressSpace::remove_guards(PageRange range) const {
  check_system_call(
      ::madvise(get_address(range.begin), range.size() * kPageSize, kRemoveGuardAdvice),
      "removing guard markers");
}

bool AddressSpace::trap_extent(PageRange extent) const {
  if (!trap_) trap_.emplace();
  if (!trap_->register_memory({get_address(extent.begin), kHugePageSize})) return false;
  // A collapse would map the guarded pages too. A kernel without huge pages refuses this advice.
  ::madvise(get_address(extent.begin), kHugePageSize, MADV_NOHUGEPAGE);
  return true;
}

bool AddressSpace::unmap_pages(PageRange range) const {
  return ::madvise(get_address(range.begin), range.size() * kPageSize, MADV_DONTNEED) == 0;
}

void AddressSpace::map_trapped_pages(PageRange range) const {
  const auto allocate_page = [&](size_t page) {
    return *static_cast<volatile std::byte*>(get_alias(page));
  };
  for (;;) {
    range.begin +=
        trap_->map_memory({get_address(range.begin), range.size() * kPageSize}) / kPageSize;
    if (range.size() == 0) return;
    // A valid page is a hole if it is zero, and zero pages come in runs.
    for (size_t page = range.begin; page < range.end; ++page) allocate_page(page);
  }
}

void AddressSpace::free_pages(PageRange range) const {
  punch_hole(file_.get(), range.begin * kPageSize, range.size() * kPageSize);
}

void AddressSpace::free_blocks(BlockRange blocks) const {
  const size_t offset = to_index(blocks.begin) * kBlockSize;
  const size_t size = blocks.size() * kBlockSize;
  remap_file(base_ + offset, size, PROT_NONE, file_.get(), offset);
  punch_hole(file_.get(), offset, size);
  alias_.release_range(offset, size);
}

}  // namespace tidemark
