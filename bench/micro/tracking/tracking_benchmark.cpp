// Compares mprotect spans with asynchronous userfaultfd write protection (Linux 6.7), on a worker's
// address space. Prints a Markdown table; see journal/decisions/write-tracking.md.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <chrono>
#include <cstring>
#include <functional>
#include <memory>
#include <random>
#include <vector>

#include "worker/memory/address_space.h"
#include "worker/process/fault_handler.h"

namespace tidemark {
namespace {

constexpr uint64_t kBaseAddress = 0x200000000000;
constexpr size_t kPageCount = 32768;
constexpr size_t kSize = kPageCount * kPageSize;
constexpr size_t kPassCount = 7;

class Tracker {
 public:
  virtual ~Tracker() = default;
  // Returns a superset of the pages written since the previous call, and protects them again.
  virtual std::vector<PageRange> collect_pages() = 0;
};

// A fault opens the aligned span around it. One instance may exist at a time.
class SpanTracker : public Tracker {
 public:
  SpanTracker(const AddressSpace& space, size_t span_page_count)
      : space_(space), span_page_count_(span_page_count) {
    instance_ = this;
    spans_.reserve(kPageCount);
    protect_pages({0, kPageCount}, PROT_READ);
  }

  static bool handle_fault(const void* address, bool /*is_known_write*/, bool /*is_bus_error*/,
                           ucontext_t&) {
    const size_t page = (reinterpret_cast<uintptr_t>(address) - kBaseAddress) / kPageSize;
    if (page >= kPageCount) return false;
    instance_->spans_.push_back(get_aligned_range(page, instance_->span_page_count_));
    instance_->protect_pages(instance_->spans_.back(), PROT_READ | PROT_WRITE);
    return true;
  }

  std::vector<PageRange> collect_pages() override {
    protect_pages({0, kPageCount}, PROT_READ);
    std::vector<PageRange> spans = spans_;
    spans_.clear();
    return spans;
  }

 private:
  void protect_pages(PageRange range, int protection) const {
    check_system_call(
        ::mprotect(space_.get_address(range.begin), range.size() * kPageSize, protection),
        "mprotect");
  }

  static inline SpanTracker* instance_ = nullptr;
  const AddressSpace& space_;
  size_t span_page_count_;
  std::vector<PageRange> spans_;
};

// The kernel resolves each write fault itself, and PAGEMAP_SCAN lists the written pages.
class UserfaultTracker : public Tracker {
 public:
  UserfaultTracker() {
    uffdio_api api{.api = UFFD_API, .features = kAsyncFeature | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
    check_system_call(::ioctl(userfault_.get(), UFFDIO_API, &api), "UFFDIO_API");
    uffdio_register request{.range = {kBaseAddress, kSize}, .mode = UFFDIO_REGISTER_MODE_WP};
    check_system_call(::ioctl(userfault_.get(), UFFDIO_REGISTER, &request), "UFFDIO_REGISTER");
    UserfaultTracker::collect_pages();
  }

  std::vector<PageRange> collect_pages() override {
    ScanRequest request{.runs = reinterpret_cast<uintptr_t>(runs_.data())};
    std::vector<PageRange> ranges(check_system_call(
        ::ioctl(pagemap_.get(), _IOWR('f', 16, ScanRequest), &request), "PAGEMAP_SCAN"));
    for (size_t index = 0; index < ranges.size(); ++index) {
      ranges[index] = {(runs_[index].begin - kBaseAddress) / kPageSize,
                       (runs_[index].end - kBaseAddress) / kPageSize};
    }
    return ranges;
  }

 private:
  // Older headers lack UFFD_FEATURE_WP_ASYNC, PM_SCAN_WP_MATCHING, PAGE_IS_WRITTEN, pm_scan_arg and
  // page_region.
  static constexpr uint64_t kAsyncFeature = 1 << 15;
  static constexpr uint64_t kProtectMatchesFlag = 1;
  static constexpr uint64_t kWrittenCategory = 2;
  struct ScanRequest {
    uint64_t size = sizeof(ScanRequest);
    uint64_t flags = kProtectMatchesFlag;
    uint64_t begin = kBaseAddress;
    uint64_t end = kBaseAddress + kSize;
    uint64_t walk_end = 0;
    uint64_t runs = 0;
    uint64_t max_run_count = kPageCount;
    uint64_t max_page_count = 0;
    uint64_t inverted_categories = 0;
    uint64_t required_categories = kWrittenCategory;
    uint64_t alternative_categories = 0;
    uint64_t returned_categories = kWrittenCategory;
  };
  struct ScannedRun {
    uint64_t begin;
    uint64_t end;
    uint64_t categories;
  };

  FileDescriptor userfault_{static_cast<int>(check_system_call(
      ::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY), "userfaultfd"))};
  FileDescriptor pagemap_{
      check_system_call(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC), "/proc/self/pagemap")};
  std::vector<ScannedRun> runs_{kPageCount};
};

using PageSelector = std::function<bool(size_t page)>;

// The median time to write one byte of each selected page, collect the pages, and compare them with
// their twins. `span_page_count` 0 selects userfaultfd.
double measure_milliseconds(size_t span_page_count, bool uses_huge_pages,
                            const PageSelector& is_written) {
  AddressSpace space(kBaseAddress);
  space.reserve_pages(kPageCount);
  check_system_call(::mprotect(space.get_address(0), kSize, PROT_READ | PROT_WRITE), "mprotect");
  for (size_t page = 0; uses_huge_pages && page < kPageCount; page += kPagesPerExtent) {
    collapse_memory(space.get_address(page));
  }
  std::memset(space.get_address(0), 1, kSize);
  std::vector<std::byte> twins(space.get_address(0), space.get_address(kPageCount));
  std::unique_ptr<Tracker> tracker;
  if (span_page_count == 0) {
    tracker = std::make_unique<UserfaultTracker>();
  } else {
    tracker = std::make_unique<SpanTracker>(space, span_page_count);
  }

  std::array<double, kPassCount> durations{};
  for (size_t pass = 0; pass < kPassCount; ++pass) {
    std::vector<size_t> pages;
    for (size_t page = 0; page < kPageCount; ++page) {
      if (is_written(page)) pages.push_back(page);
    }
    // A change in the last byte makes every comparison read its whole page.
    const auto value = static_cast<std::byte>(pass + 2);
    const auto start = std::chrono::steady_clock::now();
    for (const size_t page : pages) {
      *static_cast<volatile std::byte*>(space.get_address(page + 1) - 1) = value;
    }
    size_t changed_count = 0;
    for (const PageRange range : tracker->collect_pages()) {
      for (size_t page = range.begin; page < range.end; ++page) {
        if (std::memcmp(space.get_alias(page), &twins[page * kPageSize], kPageSize) == 0) continue;
        twins[(page + 1) * kPageSize - 1] = value;
        ++changed_count;
      }
    }
    durations[pass] =
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
    if (changed_count != pages.size()) {
      throw std::runtime_error(fmt::format("span_page_count {} found {} of {} written pages",
                                           span_page_count, changed_count, pages.size()));
    }
  }
  std::sort(durations.begin(), durations.end());
  return durations[kPassCount / 2];
}

void print_table(bool uses_huge_pages) {
  std::mt19937 generator(1);
  const std::array<PageSelector, 5> patterns{
      [](size_t) { return true; }, [](size_t page) { return page % 8 < 2; },
      [&](size_t) { return generator() % 16 == 0; }, [&](size_t) { return generator() % 256 == 0; },
      [](size_t page) { return page == kPageCount / 2; }};
  fmt::print(
      "\n| ms for {} MiB in {} pages | Dense | 2 of 8 pages | Random 1/16 | Random 1/256 | One "
      "page |\n",
      kSize >> 20, uses_huge_pages ? "huge" : "small");
  fmt::print("|---|---|---|---|---|---|\n");
  for (const size_t span_page_count : {0, 1, 16, 64, 512}) {
    std::string row = span_page_count == 0
                          ? "| userfaultfd |"
                          : fmt::format("| mprotect, {} KiB |", span_page_count * kPageSize >> 10);
    for (const PageSelector& pattern : patterns) {
      row +=
          fmt::format(" {:.3f} |", measure_milliseconds(span_page_count, uses_huge_pages, pattern));
    }
    fmt::print("{}\n", row);
  }
}

}  // namespace
}  // namespace tidemark

int main() try {
  tidemark::install_fault_handler(tidemark::SpanTracker::handle_fault);
  for (const bool uses_huge_pages : {true, false}) tidemark::print_table(uses_huge_pages);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tracking_benchmark: {}\n", error.what());
  return 1;
}
