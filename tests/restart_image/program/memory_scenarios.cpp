#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <span>
#include <thread>
#include <vector>

#include "common/check.h"
#include "common/files.h"
#include "restart/image/process_image.h"
#include "restart/system/library_thread.h"
#include "restart/system/proc_files.h"
#include "restart_image/program/scenarios.h"

namespace tidemark::test {
namespace {

constexpr size_t kPageSize = 4096;

char* map_pages(size_t size, int flags = MAP_PRIVATE | MAP_ANONYMOUS, int descriptor = -1,
                int protection = PROT_READ | PROT_WRITE) {
  void* const address = ::mmap(nullptr, size, protection, flags | MAP_NORESERVE, descriptor, 0);
  TIDEMARK_CHECK(address != MAP_FAILED);
  return static_cast<char*>(address);
}

size_t count_lines(const char* path) {
  size_t line_count = 0;
  for_each_line(path, [&](std::string_view) { ++line_count; });
  return line_count;
}

int use_stack(int depth) {
  std::array<volatile char, 16384> frame{};
  frame[0] = 1;
  return depth == 0 ? 0 : use_stack(depth - 1) + frame[0];
}

void grow_heap_and_stack() {
  char* const text = ::strdup("in the heap");
  ::setenv("IMAGE_TEST_VARIABLE", "value", 1);
  ::umask(027);
  continue_in_new_process();
  TIDEMARK_CHECK(std::string_view(text) == "in the heap");
  std::free(text);
  TIDEMARK_CHECK(std::string_view(std::getenv("IMAGE_TEST_VARIABLE")) == "value");
  TIDEMARK_CHECK(::umask(0) == 027);
  constexpr intptr_t kGrowthSize = 8 << 20;
  void* const old_break = ::sbrk(0);
  TIDEMARK_CHECK(::sbrk(kGrowthSize) == old_break);
  std::memset(old_break, 1, kGrowthSize);
  TIDEMARK_CHECK(use_stack(48) == 48);
}

void omit_empty_pages() {
  constexpr size_t kSize = size_t{1} << 30;
  char* const pages = map_pages(kSize);
  std::memset(pages, 0, size_t{64} << 20);
  for (size_t index = 1; index < 100; ++index) pages[index * 9'999'991] = static_cast<char>(index);
  const Mapping library_pages(size_t{64} << 20, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS);
  std::memset(library_pages.data(), 1, library_pages.size());
  TIDEMARK_CHECK(continue_in_new_process() < size_t{32} << 20);
  for (size_t index = 1; index < 100; ++index) {
    TIDEMARK_CHECK(pages[index * 9'999'991] == static_cast<char>(index));
    TIDEMARK_CHECK(pages[index * 9'999'991 + kPageSize] == 0);
  }
}

void keep_unusual_mappings() {
  char* const hidden_page = map_pages(kPageSize);
  hidden_page[7] = 'h';
  ::mprotect(hidden_page, kPageSize, PROT_NONE);
  const FileDescriptor file(::open("mapped", O_RDWR | O_CREAT, 0600));
  write_text(file.get(), std::string(2 * kPageSize, 'f'), "mapped");
  // The last two pages are beyond the end of the file.
  char* const private_pages = map_pages(4 * kPageSize, MAP_PRIVATE, file.get());
  const char* const shared_page = map_pages(kPageSize, MAP_SHARED, file.get(), PROT_READ);
  private_pages[0] = 'p';
  ::unlink("mapped");
  continue_in_new_process();
  TIDEMARK_CHECK(::write(STDOUT_FILENO, hidden_page, 1) == -1 && errno == EFAULT);
  ::mprotect(hidden_page, kPageSize, PROT_READ);
  TIDEMARK_CHECK(hidden_page[7] == 'h' && shared_page[0] == 'f');
  TIDEMARK_CHECK(private_pages[0] == 'p' && private_pages[kPageSize] == 'f');
}

void map_shared_file() {
  const FileDescriptor file = create_memory_file("exchange-buffer", kPageSize);
  map_pages(kPageSize, MAP_SHARED, file.get());
  continue_in_new_process();
}

void enter_renamed_directory() {
  ::mkdir("results", 0700);
  const FileDescriptor image(::open("image", O_WRONLY | O_CREAT, 0600));
  TIDEMARK_CHECK(::link("image", "results/image") == 0 && ::chdir("results") == 0);
  continue_in_new_process();
  TIDEMARK_CHECK(::access("results", F_OK) == 0);
  TIDEMARK_CHECK(::chdir(get_saved_working_directory()) == 0 && ::access("../results", F_OK) == 0);
}

// The library's thread allocates during each save.
void repeat_ten_cycles() {
  std::array<uint64_t, 10> image_sizes{};
  std::array<size_t, 10> mapping_counts{};
  for (size_t cycle = 0; cycle < image_sizes.size(); ++cycle) {
    LibraryThread("allocator", [](const std::stop_token&) {
      for (size_t size = 0;; size = (size + 1) % 512) {
        [[maybe_unused]] const volatile size_t capacity = std::string(size, 'x').capacity();
      }
    }).detach();
    image_sizes[cycle] = continue_in_new_process();
    TIDEMARK_CHECK(count_threads() == 1 && get_library_thread_ids().empty());
    mapping_counts[cycle] = count_lines("/proc/self/maps");
  }
  TIDEMARK_CHECK(image_sizes[9] <= image_sizes[1] + 8 * kPageSize);
  TIDEMARK_CHECK(mapping_counts[9] <= mapping_counts[1]);
}

}  // namespace

Scenarios get_memory_scenarios() {
  return {{"grow_heap_and_stack", grow_heap_and_stack},
          {"omit_empty_pages", omit_empty_pages},
          {"keep_unusual_mappings", keep_unusual_mappings},
          {"map_shared_file", map_shared_file},
          {"enter_renamed_directory", enter_renamed_directory},
          {"repeat_ten_cycles", repeat_ten_cycles}};
}

}  // namespace tidemark::test
