#include "restart/image/memory_saver.h"

#include <fmt/format.h>

#include <algorithm>

#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Twice the default of vm.max_map_count.
constexpr size_t kMaxRegionCount = size_t{1} << 17;
constexpr size_t kBatchPageCount = 4096;

enum class Contents : uint8_t { none, anonymous, file };

struct Region {
  AddressRange range;
  int protection;
  Contents contents;
  bool is_stack;
  bool is_private_memory;
};

// See the kernel's Documentation/admin-guide/mm/pagemap.rst. No lower bit is of interest.
constexpr int kFirstFlagBit = 57;
constexpr uint64_t kPresentBit = uint64_t{1} << 63;
constexpr uint64_t kSwappedBit = uint64_t{1} << 62;
constexpr PageVersion kWriteProtectedVersion = 1;

// `is_monitored` is the result of WriteMonitor::begin_mapping(). The page of a file has no version,
// because a store through another process's shared mapping need not change a timestamp.
PageVersion get_page_version(bool is_monitored, uint64_t pagemap_entry) {
  constexpr uint64_t kProtectedBits = kPresentBit | WriteMonitor::kWriteProtectedBit;
  const bool is_protected = is_monitored && (pagemap_entry & kProtectedBits) == kProtectedBits;
  return is_protected ? kWriteProtectedVersion : kUnknownVersion;
}

// A page is read through /proc/self/mem if a load from it could raise a signal.
enum class PageAccess { omitted, direct, through_kernel };

PageAccess get_page_access(const Region& region, uint64_t pagemap_entry) {
  if ((pagemap_entry & kPresentBit) != 0 && (region.protection & PROT_READ) != 0) {
    return PageAccess::direct;
  }
  return region.contents == Contents::file || (pagemap_entry & (kPresentBit | kSwappedBit)) != 0
             ? PageAccess::through_kernel
             : PageAccess::omitted;
}

// Lives in a mapping of its own, which the image omits.
class MemorySaver {
 public:
  MemorySaver(int descriptor, const ImageHeader& header, AddressRange shared_range,
              const ImageOptions& options)
      : writer_(descriptor, header, options),
        shared_range_(shared_range),
        exclusive_mappings_(options.exclusive_mappings),
        write_monitor_(options.write_monitor),
        is_counting_(descriptor == kNoImageDescriptor) {}

  MemorySaveResult save_regions() {
    if (!pagemap_.is_open() || !memory_.is_open() ||
        !for_each_line("/proc/self/maps", [&](std::string_view line) { add_region(line); })) {
      set_error("/proc/self/maps, pagemap or mem is unreadable");
    }
    for (const Region& region : std::span(regions_).first(region_count_)) {
      if (!has_error()) save_region(region);
    }
    if (has_error() || is_counting_) return result_;
    const long size = writer_.finish_image();
    // strerror() takes locks for its translation.
    if (size == -ENOSPC || size == -EDQUOT) {
      set_error("the disk has no space for the process image");
    } else if (size == -EFBIG) {
      set_error("the process image exceeds ulimit -f");
    } else if (size < 0) {
      set_error("writing the process image failed with errno {}", -size);
    } else {
      result_.size_bytes = size;
      result_.unchanged_size_bytes = writer_.get_unchanged_size();
    }
    return result_;
  }

 private:
  bool has_error() const { return result_.error[0] != 0; }

  template <class... Arguments>
  void set_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (has_error()) return;
    fmt::format_to_n(result_.error.data(), result_.error.size() - 1, format,
                     std::forward<Arguments>(arguments)...);
  }

  // `line` is "BEGIN-END PERMISSIONS OFFSET DEVICE INODE NAME".
  void add_region(std::string_view line) {
    const AddressRange range{parse_integer(take_word(line, "-"), 16),
                             parse_integer(take_word(line), 16)};
    if (range.begin >= kUserAddressEnd || range.overlaps(shared_range_) ||
        range.overlaps(kLibraryMappingRange) || range.contains(reinterpret_cast<uintptr_t>(this))) {
      return;
    }
    const std::string_view permissions = take_word(line);
    take_word(line);
    take_word(line);
    const uint64_t inode = parse_integer(take_word(line));
    const std::string_view name = line.substr(std::min(line.find_first_not_of(' '), line.size()));
    const int protection = (permissions[0] == 'r' ? PROT_READ : 0) |
                           (permissions[1] == 'w' ? PROT_WRITE : 0) |
                           (permissions[2] == 'x' ? PROT_EXEC : 0);
    if (permissions[3] == 's' && (protection & PROT_WRITE) != 0 && !is_counting_ &&
        std::ranges::count(exclusive_mappings_, range.begin, &AddressRange::begin) == 0) {
      return set_error("the program has a writable shared mapping of {}", name);
    }
    if (region_count_ == kMaxRegionCount) {
      return set_error("the program has more than {} mappings", kMaxRegionCount);
    }
    // The dynamic linker leaves inaccessible gaps between the segments of a library.
    const bool is_gap = protection == PROT_NONE && inode != 0 && inode == previous_inode_;
    const bool is_private = permissions[3] == 'p';
    previous_inode_ = inode;
    Contents contents = inode != 0 && !is_gap ? Contents::file : Contents::anonymous;
    if (name == "[vdso]") contents = Contents::file;
    if (name.starts_with("[vvar")) contents = Contents::none;
    regions_[region_count_++] = {range, protection, contents, name == "[stack]",
                                 is_private && inode == 0};
  }

  void save_region(const Region& region) {
    if (!is_counting_) writer_.write_region(region.range, region.protection, region.is_stack);
    if (region.contents == Contents::none) return;
    if (write_monitor_ == nullptr || !region.is_private_memory) return save_pages(region, false);
    save_pages(region, write_monitor_->begin_mapping(region.range));
    write_monitor_->end_mapping();
  }

  void save_pages(const Region& region, bool is_monitored) {
    for (uintptr_t address = region.range.begin; address < region.range.end;) {
      const size_t count = std::min(kBatchPageCount, (region.range.end - address) / kImagePageSize);
      const long size =
          call_kernel(SYS_pread64, pagemap_.get(), entries_.data(), count * sizeof(uint64_t),
                      address / kImagePageSize * sizeof(uint64_t));
      if (std::cmp_not_equal(size, count * sizeof(uint64_t))) {
        return set_error("/proc/self/pagemap is unreadable at {:#x}", address);
      }
      for (size_t begin = 0, end = 0; begin < count; begin = end) {
        const PageAccess access = get_page_access(region, entries_[begin]);
        const PageVersion version = get_page_version(is_monitored, entries_[begin]);
        while (end < count && (entries_[end] ^ entries_[begin]) >> kFirstFlagBit == 0) ++end;
        const AddressRange run{address, address + (end - begin) * kImagePageSize};
        if (is_counting_) {
          if (access != PageAccess::omitted) result_.size_bytes += run.size();
        } else if (access == PageAccess::direct) {
          writer_.write_pages(address, {reinterpret_cast<const std::byte*>(address), run.size()},
                              version);
        } else if (access == PageAccess::through_kernel) {
          copy_through_kernel(run);
        }
        address = run.end;
      }
    }
  }

  void copy_through_kernel(AddressRange range) {
    while (range.begin < range.end) {
      const long size = call_kernel(SYS_pread64, memory_.get(), pages_.data(),
                                    std::min(range.size(), pages_.size()), range.begin);
      // The program could not read such a page either: it is a guard, or beyond the end of a file.
      if (size == -EIO) {
        range.begin += kImagePageSize;
        continue;
      }
      if (size <= 0) return set_error("/proc/self/mem is unreadable at {:#x}", range.begin);
      writer_.write_pages(range.begin, std::span(pages_).first(size));
      range.begin += size;
    }
  }

  ImageWriter writer_;
  AddressRange shared_range_;
  std::span<const AddressRange> exclusive_mappings_;
  WriteMonitor* write_monitor_;
  bool is_counting_;
  RawFile pagemap_{"/proc/self/pagemap"};
  RawFile memory_{"/proc/self/mem"};
  MemorySaveResult result_;
  uint64_t previous_inode_ = 0;
  size_t region_count_ = 0;
  std::array<uint64_t, kBatchPageCount> entries_;
  std::array<std::byte, kMaxDataRecordSize> pages_;
  // Uninitialized, so that only the used part occupies memory.
  union {
    std::array<Region, kMaxRegionCount> regions_;
  };
};

}  // namespace

MemorySaveResult save_memory(int descriptor, const ImageHeader& header, AddressRange shared_range,
                             const ImageOptions& options) {
  std::byte* const storage = map_library_memory(sizeof(MemorySaver));
  if (storage == nullptr) return {.error = {"no memory is available for the image's buffers"}};
  auto* const saver = new (storage) MemorySaver(descriptor, header, shared_range, options);
  const MemorySaveResult result = saver->save_regions();
  saver->~MemorySaver();
  call_kernel(SYS_munmap, storage, sizeof(MemorySaver));
  return result;
}

}  // namespace tidemark
