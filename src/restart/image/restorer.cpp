#include "restart/image/restorer.h"

#include <asm/prctl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "restart/image/thread_state.h"
#include "restart/system/raw_system_call.h"

// Runs from a copy while nothing else is mapped, and uses no stack. It executes the Steps at %rdi.
// After an unexpected result it continues with those at %rsi. A negative number ends the list; that
// step has the new stack pointer, the function and its argument.
asm(R"(
  .pushsection .rodata
  .hidden tidemark_restorer_begin, tidemark_restorer_end
  .globl tidemark_restorer_begin, tidemark_restorer_end
tidemark_restorer_begin:
  mov %rdi, %rbx
  mov %rsi, %rbp
1:
  mov (%rbx), %rax
  mov 8(%rbx), %rdi
  mov 16(%rbx), %rsi
  mov 24(%rbx), %rdx
  mov 32(%rbx), %r10
  mov 40(%rbx), %r8
  mov 48(%rbx), %r9
  test %rax, %rax
  js 2f
  syscall
  add $64, %rbx
  cmp -8(%rbx), %rax
  je 1b
  mov %rbp, %rbx
  add $64, %rbp
  jmp 1b
2:
  mov %rdx, %rsp
  call *%rsi
tidemark_restorer_end:
  .popsection
)");

extern "C" const std::byte tidemark_restorer_begin[];
extern "C" const std::byte tidemark_restorer_end[];

namespace tidemark {
namespace {

constexpr std::string_view kFailureMessage =
    "tidemark: restoring the memory of the process image failed (see ulimit -v, ulimit -d, "
    "vm.max_map_count and vm.overcommit_memory)\n";
constexpr long kEnterImage = -1;
// Smaller external extents are copied, which bounds the number of mappings.
constexpr size_t kMinMappedSize = size_t{64} << 10;

struct Step {
  long number;
  SystemCallArguments arguments;
  long expected_result;
};
static_assert(sizeof(Step) == 64);

// A file system may have the option noexec.
bool can_map_code(int descriptor) {
  void* const address = ::mmap(nullptr, kImagePageSize, PROT_EXEC, MAP_PRIVATE, descriptor, 0);
  return address != MAP_FAILED && ::munmap(address, kImagePageSize) == 0;
}

// Appends objects to the restorer's mapping.
class RestorerBuilder {
 public:
  RestorerBuilder(std::byte* position, const ExternalData& external)
      : position_(position),
        external_(external),
        can_map_external_(!external.extents.empty() && can_map_code(external.descriptor)) {}

  std::string_view add_text(std::string_view text) {
    char* const copy = reinterpret_cast<char*>(position_);
    text.copy(copy, text.size());
    position_ += (text.size() / sizeof(Step) + 1) * sizeof(Step);
    return {copy, text.size()};
  }

  template <class Object>
  Object* add_object(const Object& object) {
    static_assert(sizeof object <= sizeof(Step));
    return new (std::exchange(position_, position_ + sizeof(Step))) Object(object);
  }

  template <class... Arguments>
  Step* add_step(uint64_t expected_result, long number, Arguments... arguments) {
    return add_object(
        Step{number, {to_system_call_argument(arguments)...}, static_cast<long>(expected_result)});
  }

  void add_region(int descriptor, const ImageRegion& region) {
    const auto& [range, protection, is_stack, extents] = region;
    const int initial_protection = extents.empty() ? protection : PROT_READ | PROT_WRITE;
    add_step(
        range.begin, SYS_mmap, range.begin, range.size(), initial_protection,
        MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE | (is_stack ? MAP_GROWSDOWN : 0),
        -1, 0);
    for (const ImageExtent& extent : extents) add_extent(descriptor, extent, protection);
    if (protection != initial_protection) {
      add_step(0, SYS_mprotect, range.begin, range.size(), protection);
    }
  }

 private:
  void add_extent(int descriptor, const ImageExtent& extent, int protection) {
    const auto [range, file_offset] = extent;
    const auto external =
        std::ranges::lower_bound(external_.extents, file_offset, {}, &ExternalExtent::file_offset);
    if (external == external_.extents.end() || external->file_offset != file_offset) {
      add_step(range.size(), SYS_pread64, descriptor, range.begin, range.size(), file_offset);
    } else if (can_map_external_ && range.size() >= kMinMappedSize) {
      add_step(range.begin, SYS_mmap, range.begin, range.size(), protection,
               MAP_PRIVATE | MAP_FIXED, external_.descriptor, external->external_offset);
    } else {
      add_step(range.size(), SYS_pread64, external_.descriptor, range.begin, range.size(),
               external->external_offset);
    }
  }

  std::byte* position_;
  const ExternalData& external_;
  const bool can_map_external_;
};

size_t get_restorer_size(const ImageIndex& index, std::string_view message) {
  // One page has the code, and one the fixed steps.
  size_t size = 2 * kImagePageSize + message.size();
  for (const ImageRegion& region : index.regions)
    size += (2 + region.extents.size()) * sizeof(Step);
  return (size / kImagePageSize + 1) * kImagePageSize;
}

}  // namespace

void replace_memory(int descriptor, const ImageIndex& index, std::string_view message,
                    const ExternalData& external) {
  const size_t size = get_restorer_size(index, message);
  const AddressRange range{kLibraryMappingRange.end - size, kLibraryMappingRange.end};
  const Mapping mapping(size, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0,
                        reinterpret_cast<void*>(range.begin));
  std::copy(tidemark_restorer_begin, tidemark_restorer_end, mapping.data());
  check_system_call(::mprotect(mapping.data(), kImagePageSize, PROT_READ | PROT_EXEC),
                    "making the restorer executable");

  RestorerBuilder builder(mapping.data() + kImagePageSize, external);
  const RestorerResult* const result =
      builder.add_object(RestorerResult{range, builder.add_text(message)});
  const std::string_view failure = builder.add_text(kFailureMessage);
  const Step* const failure_steps =
      builder.add_step(failure.size(), SYS_write, STDERR_FILENO, failure.data(), failure.size());
  builder.add_step(0, SYS_exit_group, kRestoreFailureStatus);
  const Step* const steps = builder.add_step(0, SYS_munmap, 0, range.begin);
  builder.add_step(0, SYS_munmap, range.end, kUserAddressEnd - range.end);
  for (const ImageRegion& region : index.regions) builder.add_region(descriptor, region);
  if (external.descriptor >= 0) builder.add_step(0, SYS_close, external.descriptor);
  builder.add_step(0, SYS_arch_prctl, ARCH_SET_FS, index.header.thread_pointer);
  builder.add_step(0, kEnterImage, result, index.header.entry_address, index.header.stack_pointer);

  const unsigned long all_signals = ~0UL;
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, nullptr, sizeof all_signals);
  unregister_restartable_sequences();
  reinterpret_cast<void (*)(const Step*, const Step*)>(mapping.data())(steps, failure_steps);
  __builtin_unreachable();
}

void check_restore_step(long result, std::string_view operation) {
  if (result >= 0) return;
  std::array<char, 256> line{};
  const char* const end =
      fmt::format_to_n(line.data(), line.size(),
                       "tidemark: restoring the process image: {} failed with errno {}\n",
                       operation, -result)
          .out;
  call_kernel(SYS_write, STDERR_FILENO, line.data(), end - line.data());
  call_kernel(SYS_exit_group, kRestoreFailureStatus);
}

}  // namespace tidemark
