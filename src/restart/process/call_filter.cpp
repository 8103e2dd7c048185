#include "restart/process/call_filter.h"

#include <dlfcn.h>
#include <link.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "common/reserved_addresses.h"
#include "restart/image/thread_state.h"
#include "restart/log/allow_list.h"
#include "restart/log/call_table.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"
#include "restart/threads/owned_mutexes.h"
#include "restart/threads/thread_masks.h"

namespace tidemark {
namespace {

using Instructions = std::vector<sock_filter>;

constexpr uint32_t kPointerOffset = offsetof(seccomp_data, instruction_pointer);
constexpr uint32_t kHighWordOffset = 4;
constexpr size_t kMaxRangeCount = 400;
// Linux places libraries here under ADDR_COMPAT_LAYOUT, and otherwise above or below this range.
constexpr AddressRange kLegacyLibraryRange{0x2aaa'aaaa'a000, 0x4000'0000'0000};

// The filter survives execve(), where a trap would be fatal. So it matches only the addresses of
// this process's code; see separate_child_address_layout().
constinit std::array<AddressRange, kMaxRangeCount> code_ranges;
constinit size_t code_range_count = 0;

constexpr sock_filter kAllow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
constexpr sock_filter kTrap = BPF_STMT(BPF_RET, SECCOMP_RET_TRAP | kTrapTag);

constexpr uint32_t get_argument_offset(int index) {
  return offsetof(seccomp_data, args) + 8 * index;
}
constexpr sock_filter load_word(uint32_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset);
}
constexpr sock_filter jump_if(uint16_t condition, uint32_t value, size_t if_true, size_t if_false) {
  return {static_cast<uint16_t>(BPF_JMP | condition), static_cast<uint8_t>(if_true),
          static_cast<uint8_t>(if_false), value};
}

// Allows the call if the word at `offset` is in [begin, end), and otherwise continues.
Instructions allow_word_range(uint32_t offset, uint32_t begin, uint32_t end) {
  return {load_word(offset), jump_if(BPF_JGE, begin, 0, 2), jump_if(BPF_JGE, end, 1, 0), kAllow};
}

Instructions allow_library_descriptor(int index) {
  return allow_word_range(get_argument_offset(index), kFirstLibraryDescriptor, INT32_MAX);
}

// For a call whose argument 0 is an address.
Instructions allow_address_range(uint64_t begin, uint64_t end) {
  return allow_word_range(get_argument_offset(0) + kHighWordOffset, begin >> 32, end >> 32);
}

Instructions allow_shared_addresses() {
  const uint64_t base_address = log_state.options.shared_base_address;
  return allow_address_range(base_address, base_address + kReservedAddressSize + UINT32_MAX);
}

// For madvise() and mprotect(), which also pass for the library's and the shared addresses.
Instructions allow_deterministic_arguments(int number) {
  Instructions code = allow_address_range(kLibraryHeapRange.begin, kLibraryMappingRange.end);
  std::ranges::copy(allow_shared_addresses(), std::back_inserter(code));
  for (const AllowedCall& call : get_allowed_calls()) {
    if (call.number != number || call.rule != StateRule::deterministic) continue;
    code.insert(code.end(), {load_word(get_argument_offset(call.selector_index)),
                             BPF_STMT(BPF_ALU | BPF_AND, call.selector_mask),
                             jump_if(BPF_JEQ, call.selector, 0, 1), kAllow});
  }
  return code;
}

Instructions allow_library_mapping() {
  Instructions code = allow_address_range(kLibraryHeapRange.begin, kLibraryMappingRange.end);
  std::ranges::copy(allow_library_descriptor(4), std::back_inserter(code));
  return code;
}

// In a restored process it does not allow kPriorityInheritanceCommands either.
Instructions allow_futex_without_deadline() {
  Instructions code{jump_if(BPF_JEQ, FUTEX_WAIT_BITSET, 0, 4),
                    load_word(get_argument_offset(3) + kHighWordOffset),
                    jump_if(BPF_JEQ, 0, 0, 3),
                    load_word(get_argument_offset(3)),
                    jump_if(BPF_JEQ, 0, 0, 1),
                    kAllow};
  for (const int command : kPriorityInheritanceCommands) {
    if (log_state.is_restored) code.insert(code.begin(), jump_if(BPF_JEQ, command, code.size(), 0));
  }
  code.insert(code.begin(), {load_word(get_argument_offset(1)),
                             BPF_STMT(BPF_ALU | BPF_AND, static_cast<uint32_t>(FUTEX_CMD_MASK))});
  return code;
}

// The kernel cannot read a futex in a protected shared page, so those calls trap too.
Instructions allow_private_futex() {
  const Instructions exemption = allow_futex_without_deadline();
  Instructions code = allow_shared_addresses();
  code.back() = BPF_STMT(BPF_JMP | BPF_JA, static_cast<uint32_t>(exemption.size()));
  std::ranges::copy(exemption, std::back_inserter(code));
  return code;
}

// Tests the call's number first, so that the kernel's cache passes the other calls without running
// the filter.
class FilterBuilder {
 public:
  // Traps the calls `numbers`, unless `exemption` allows them.
  void trap_calls(const std::vector<int>& numbers, Instructions exemption = {}) {
    add_case(numbers, exemption.size() + 1);
    std::ranges::copy(exemption, std::back_inserter(code_));
    jump_to_address_test();
  }

  void allow_calls(const std::vector<int>& numbers) {
    add_case(numbers, 1);
    code_.push_back(kAllow);
  }

  // Traps all other calls too.
  Instructions finish_filter() {
    for (const size_t index : jump_indices_) code_[index].k = code_.size() - index - 1;
    for (const AddressRange& range : std::span(code_ranges).first(code_range_count)) {
      // The reported address follows the instruction.
      for (uint64_t begin = range.begin; begin <= range.end; begin = (begin | UINT32_MAX) + 1) {
        const uint64_t last = std::min(range.end, begin | UINT32_MAX);
        code_.insert(code_.end(),
                     {load_word(kPointerOffset + kHighWordOffset),
                      jump_if(BPF_JEQ, begin >> 32, 0, 4), load_word(kPointerOffset),
                      jump_if(BPF_JGE, begin, 0, 2), jump_if(BPF_JGT, last, 1, 0), kTrap});
      }
    }
    code_.push_back(kAllow);
    return std::move(code_);
  }

 private:
  // The next `body_size` instructions run for the calls `numbers`, which are fewer than 256.
  void add_case(const std::vector<int>& numbers, size_t body_size) {
    for (size_t index = 0; index < numbers.size(); ++index) {
      const size_t remaining_count = numbers.size() - index - 1;
      code_.push_back(
          jump_if(BPF_JEQ, numbers[index], remaining_count, remaining_count == 0 ? body_size : 0));
    }
  }

  void jump_to_address_test() {
    jump_indices_.push_back(code_.size());
    code_.push_back(BPF_STMT(BPF_JMP | BPF_JA, 0));
  }

  Instructions code_{load_word(offsetof(seccomp_data, nr))};
  std::vector<size_t> jump_indices_;
};

Instructions build_filter() {
  FilterBuilder builder;
  builder.trap_calls({SYS_futex}, allow_private_futex());
  for (const int number : {SYS_mprotect, SYS_madvise})
    builder.trap_calls({number}, allow_deterministic_arguments(number));
  if (log_state.is_restored) builder.trap_calls({SYS_exit});
  // This also passes the library's most frequent calls early on kernels without the cache.
  std::vector<int> deterministic_calls;
  for (const AllowedCall& call : get_allowed_calls()) {
    if (call.rule == StateRule::deterministic && call.selector_mask == 0)
      deterministic_calls.push_back(call.number);
  }
  builder.allow_calls(deterministic_calls);
  builder.trap_calls({SYS_mmap}, allow_library_mapping());
  std::vector<int> descriptor_calls;
  for (const CallDescription& call : get_call_descriptions()) {
    if (call.has_descriptor) descriptor_calls.push_back(call.number);
  }
  builder.trap_calls(descriptor_calls, allow_library_descriptor(0));
  return builder.finish_filter();
}

// The dynamic loader counts too. Before version 2.34, the cancellable calls are in libpthread.
bool is_c_library(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return std::ranges::any_of(
      std::array{"libc.so", "libc-2.", "libpthread.so", "libpthread-2.", "ld-linux", "ld-2."},
      [&](const char* prefix) { return name.starts_with(prefix); });
}

int add_code_ranges(dl_phdr_info* object, size_t, void* is_strict) {
  if (!*static_cast<bool*>(is_strict) && !is_c_library(object->dlpi_name)) return 0;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    const uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
    const AddressRange range{begin, begin + segment.p_memsz};
    // The library and the vDSO serve the call log. A position-dependent executable shares its
    // addresses with other programs.
    if (range.contains(reinterpret_cast<uintptr_t>(&add_code_ranges)) ||
        range.contains(::getauxval(AT_SYSINFO_EHDR)) || object->dlpi_addr == 0) {
      continue;
    }
    if (code_range_count == kMaxRangeCount) return 1;
    code_ranges[code_range_count++] = range;
  }
  return 0;
}

bool has_address_randomization() {
  bool is_enabled = (call_kernel(SYS_personality, kQueryPersonality) & ADDR_NO_RANDOMIZE) == 0;
  for_each_line("/proc/sys/kernel/randomize_va_space",
                [&](std::string_view line) { is_enabled &= line != "0"; });
  return is_enabled;
}

// The names of an executable's dynamic symbols are near its beginning. This allocates nothing.
bool has_thread_sanitizer(std::string_view path) {
  constexpr std::string_view kSymbolName{"\0__tsan_init\0", 13};
  constexpr long kMaxSearchSize = 256 << 10;
  std::array<char, PATH_MAX> buffer;
  if (path.size() >= buffer.size()) return false;
  buffer[path.copy(buffer.data(), path.size())] = '\0';
  struct stat status {};
  call_kernel(SYS_stat, buffer.data(), &status);
  if (!S_ISREG(status.st_mode) || (status.st_mode & S_IXUSR) == 0) return false;
  const RawFile file(buffer.data());
  for (long offset = 0; offset < kMaxSearchSize;
       offset += std::ssize(buffer) - std::ssize(kSymbolName)) {
    const long size = call_kernel(SYS_pread64, file.get(), buffer.data(), buffer.size(), offset);
    if (size <= 0) return false;
    if (::memmem(buffer.data(), size, kSymbolName.data(), kSymbolName.size()) != nullptr)
      return true;
  }
  return false;
}

}  // namespace

std::optional<std::string> prepare_filter(bool is_strict) {
  // Go makes its own system calls, and blocks signals without the C library.
  if (::dlsym(RTLD_DEFAULT, "crosscall2") != nullptr) return "the program contains the Go runtime";
  // The failed lookup is no error of the program's.
  ::dlerror();
  if (!has_address_randomization()) return "address space randomization is disabled";
  code_range_count = 0;
  if (::dl_iterate_phdr(add_code_ranges, &is_strict) != 0) {
    return fmt::format("the program has more than {} libraries", kMaxRangeCount);
  }
  if (code_range_count == 0) return "the C library is not a shared glibc";
  return unblock_library_signals();
}

void separate_child_address_layout() {
  // The flag takes effect at execve().
  const long personality = call_kernel(SYS_personality, kQueryPersonality) & ~ADDR_COMPAT_LAYOUT;
  const bool has_legacy_layout =
      std::ranges::any_of(std::span(code_ranges).first(code_range_count),
                          [](AddressRange range) { return kLegacyLibraryRange.overlaps(range); });
  call_kernel(SYS_personality, personality | (has_legacy_layout ? 0 : ADDR_COMPAT_LAYOUT));
}

void adapt_child_address_layout(std::string_view path) {
  if (!has_thread_sanitizer(path)) return;
  const long personality = call_kernel(SYS_personality, kQueryPersonality);
  if (personality < 0 || (personality & ADDR_COMPAT_LAYOUT) == 0) return;
  call_kernel(SYS_personality, (personality & ~ADDR_COMPAT_LAYOUT) | ADDR_NO_RANDOMIZE);
}

std::optional<std::string> apply_filter() {
  Instructions code = build_filter();
  const sock_fprog program{static_cast<unsigned short>(code.size()), code.data()};
  long result = call_kernel(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  // Without SPEC_ALLOW, kernels before 5.16 slow the process down with mitigations of Spectre.
  if (result == 0) {
    result = call_kernel(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                         SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program);
  }
  if (result == 0) return std::nullopt;
  if (result > 0) return fmt::format("thread {} has a seccomp filter of its own", result);
  return fmt::format("seccomp is unavailable: {}", std::strerror(static_cast<int>(-result)));
}

}  // namespace tidemark
