#include "restart/image/process_image.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>

#include "common/valgrind.h"
#include "restart/image/kernel_state.h"
#include "restart/image/memory_saver.h"
#include "restart/image/processor_features.h"
#include "restart/image/restorer.h"
#include "restart/image/thread_state.h"
#include "restart/image/thread_suspension.h"
#include "restart/image/vdso.h"
#include "restart/system/disk_calls.h"
#include "restart/system/library_heap.h"
#include "restart/system/library_thread.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// The signal handler's arguments and results. They are part of the image.
struct ImageState {
  // Of the first machine, whose features the program has selected.
  std::string processor = describe_processor();
  KernelState kernel_state;
  int descriptor = -1;
  AddressRange shared_range;
  ImageOptions options;
  SaveResult result;
};

ImageState* image_state = nullptr;
uint64_t image_label = 0;

void save_process(ImageHeader& header) {
  ImageState& state = *image_state;
  if (!state.kernel_state.save_state()) {
    state.result.message = "/proc/self/stat or /proc/self/timers is unreadable";
    return;
  }
  header.label = image_label;
  state.processor.copy(header.processor.data(), header.processor.size() - 1);
  // The library's threads still run.
  lock_library_heap();
  const MemorySaveResult result =
      save_memory(state.descriptor, header, state.shared_range, state.options);
  unlock_library_heap();
  state.result = {result.size_bytes != 0 ? SaveResult::Kind::saved : SaveResult::Kind::failed,
                  result.size_bytes, result.unchanged_size_bytes, result.error.data()};
}

void restore_process(std::string_view message) {
  unlock_library_heap();
  abandon_library_threads();
  abandon_disk_thread();
  replace_vdso_functions();
  image_state->kernel_state.restore_state();
  image_state->result = {.kind = SaveResult::Kind::restored, .message = std::string(message)};
}

}  // namespace

std::optional<std::string> find_instrumentation() {
  const bool has_sanitizer = ::dlsym(RTLD_DEFAULT, "__sanitizer_install_malloc_and_free_hooks");
  ::dlerror();
  if (has_sanitizer) return "the program uses a sanitizer";
  if (is_under_valgrind()) return "the program runs under Valgrind";
  if (read_status_field("TracerPid:", 10) != 0) return "the program runs under a debugger";
  constexpr int kGetShadowStackStatus = 0x5005;
  unsigned long shadow_stack_features = 0;
  call_kernel(SYS_arch_prctl, kGetShadowStackStatus, &shadow_stack_features);
  if (shadow_stack_features != 0) return "the program uses a shadow stack";
  return std::nullopt;
}

std::optional<std::string> prepare_images() {
  if (auto reason = find_instrumentation()) return reason;
  if (unsigned size = 0; call_kernel(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP_SIZE, &size) != 0) {
    return "the kernel lacks CONFIG_CHECKPOINT_RESTORE";
  }
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::max<rlim_t>(limit.rlim_cur, kMinDescriptorLimit);
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return fmt::format("ulimit -Hn is {}, below {}", limit.rlim_max, kMinDescriptorLimit);
  }
  isolate_library_resources();
  locate_vdso_functions();
  locate_restartable_sequences();
  image_state = new ImageState;
  return std::nullopt;
}

SaveResult save_image(int descriptor, AddressRange shared_range, const ImageOptions& options) {
  if (shared_range.overlaps({kLibraryHeapRange.begin, kLibraryMappingRange.end})) {
    return {.message = fmt::format("--base-address {:#x} is inside the library's address range",
                                   shared_range.begin)};
  }
  image_state->descriptor = descriptor;
  image_state->shared_range = shared_range;
  image_state->options = options;
  image_state->result = {};
  if (!call_with_saved_registers(save_process, restore_process)) {
    return {.message = fmt::format("signal {} was not delivered (see ulimit -i)", kSuspendSignal)};
  }
  return image_state->result;
}

uint64_t measure_image(AddressRange shared_range) {
  return save_memory(kNoImageDescriptor, {}, shared_range).size_bytes;
}

void set_image_label(uint64_t label) { image_label = label; }

std::optional<uint64_t> read_image_label(int descriptor) {
  ImageHeader header;
  const bool is_image =
      std::cmp_equal(::pread(descriptor, &header, sizeof header, 0), sizeof header) &&
      header.magic == kImageMagic;
  return is_image ? std::optional(header.label) : std::nullopt;
}

void restore_image(int descriptor, uint64_t offset, std::string_view message, uint64_t end_offset,
                   const std::optional<ExternalData>& external) {
  if (const size_t thread_count = count_threads(); thread_count != 1) {
    throw std::runtime_error(
        fmt::format("a process with {} threads cannot restore an image", thread_count));
  }
  const ImageIndex index = read_image_index(
      descriptor, offset, end_offset, external ? ImageCheck::structure : ImageCheck::checksum);
  check_image_processor(std::as_bytes(std::span(&index.header, 1)));
  locate_restartable_sequences();
  raise_soft_limits();
  replace_memory(descriptor, index, message, external.value_or(ExternalData{}));
}

void restore_timer_deadlines() { image_state->kernel_state.restore_timer_deadlines(); }

const char* get_saved_working_directory() {
  return image_state->kernel_state.get_working_directory();
}

}  // namespace tidemark
