#include "restart/openmp/code_stubs.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <stdexcept>
#include <utility>

#include "common/check.h"
#include "common/pages.h"
#include "restart/image/process_image.h"
#include "restart/openmp/interface.h"
#include "restart/openmp/turn_order.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr size_t kStubSize = 128;
constexpr unsigned kJumpSize = 5;
constexpr uint8_t kJumpOpcode = 0xe9;
// HLT, which raises SIGSEGV.
constexpr uint8_t kTrapOpcode = 0xf4;
// The prefix of the segment CS, which a jump ignores.
constexpr uint8_t kPaddingPrefix = 0x2e;
constexpr unsigned kMaxPaddingSize = 2;
// A stub within this distance reaches the data that its site does.
constexpr intptr_t kMaxStubDistance = 1 << 29;
// The largest distance from which each byte of a stub reaches its site.
constexpr intptr_t kMaxJumpDistance = INT32_MAX - kPageSize;
constexpr intptr_t kMinAddress = 1 << 16;
constexpr uintptr_t kMaxMappingAttemptCount = 256;
constexpr std::chrono::seconds kSuspensionTimeout{2};

// The stub of each site that has a trap instead of a jump. Never destroyed.
constinit const std::map<uintptr_t, uintptr_t>* active_traps = nullptr;

// Appends instructions to a stub. The addresses of called functions fill the stub from its end.
class StubWriter {
 public:
  explicit StubWriter(uintptr_t stub)
      : position_(reinterpret_cast<uint8_t*>(stub)), end_(position_ + kStubSize) {}

  void append_bytes(std::initializer_list<uint8_t> bytes) {
    for (const uint8_t byte : bytes) append_value(byte);
  }
  template <class Value>
  void append_value(Value value) {
    TIDEMARK_CHECK(position_ + sizeof value <= end_);
    std::memcpy(position_, &value, sizeof value);
    position_ += sizeof value;
  }
  // As the last field of an instruction.
  void append_displacement(const uint8_t* target) {
    const auto distance = reinterpret_cast<intptr_t>(target) -
                          reinterpret_cast<intptr_t>(position_ + sizeof(int32_t));
    if (!std::in_range<int32_t>(distance)) throw std::runtime_error("a stub cannot reach its data");
    append_value(static_cast<int32_t>(distance));
  }
  // Appends the displacement of a word that contains `value`.
  void append_indirect_operand(const void* value) {
    end_ -= sizeof value;
    std::memcpy(end_, &value, sizeof value);
    append_displacement(end_);
  }

  void append_site_instruction(const AtomicSite& site) {
    const unsigned offset = site.displacement_offset;
    for (const uint8_t byte : std::span(site.address, offset != 0 ? offset : site.size)) {
      append_value(byte);
    }
    if (offset == 0) return;
    int32_t displacement = 0;
    std::memcpy(&displacement, site.address + offset, sizeof displacement);
    append_displacement(site.address + site.size + displacement);
  }
  void append_jump(const uint8_t* target, bool is_near) {
    if (!is_near) return append_indirect_jump(target);
    append_value(kJumpOpcode);
    append_displacement(target);
  }
  void append_indirect_jump(const void* target) {
    append_bytes({0xff, 0x25});  // jmp *OPERAND(%rip)
    append_indirect_operand(target);
  }
  // The call preserves the 128 bytes below the stack pointer, which a leaf function may use.
  void append_call(void (*trampoline)()) {
    append_bytes({0x48, 0x8d, 0x64, 0x24, 0x80});  // lea -128(%rsp), %rsp
    append_bytes({0xff, 0x15});                    // call *OPERAND(%rip)
    append_indirect_operand(reinterpret_cast<const void*>(trampoline));
    append_bytes({0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0});  // lea 128(%rsp), %rsp
  }
  // Appends a JNE whose target finish_branch() sets.
  uint8_t* begin_branch() {
    append_bytes({0x75, 0});
    return position_;
  }
  void finish_branch(uint8_t* branch_end) { branch_end[-1] = position_ - branch_end; }

 private:
  uint8_t* position_;
  uint8_t* end_;
};

int32_t get_turn_flag_offset() {
  // Without `volatile`, GCC emits a TLS sequence that the linker cannot relax in an executable.
  char* volatile flag_address = reinterpret_cast<char*>(&needs_turn);
  return static_cast<int32_t>(flag_address - static_cast<char*>(__builtin_thread_pointer()));
}

// `address` 0 lets the kernel choose. Returns 0 if the page is occupied.
uintptr_t map_stub_page(uintptr_t address) {
  const long result =
      call_kernel(SYS_mmap, address, kPageSize, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | (address != 0 ? MAP_FIXED_NOREPLACE : 0), -1, 0);
  return std::max(result, 0L);
}

void check_protection_change(long result) {
  if (result != 0)
    throw std::system_error(static_cast<int>(-result), std::generic_category(), "mprotect");
}

}  // namespace

uintptr_t CodeStubs::allocate_stub(AddressRange range) {
  const auto try_page = [&](uintptr_t page) -> uintptr_t {
    const uintptr_t stub = std::max(page + page_sizes_[page], range.begin);
    if (stub >= range.end || stub + kStubSize > page + kPageSize) return 0;
    page_sizes_[page] = stub + kStubSize - page;
    return stub;
  };
  for (const auto& [page, used_size] : page_sizes_) {
    if (const uintptr_t stub = try_page(page)) return stub;
  }
  if (range.end == UINTPTR_MAX) {
    const uintptr_t page = map_stub_page(0);
    return page != 0 ? try_page(page) : 0;
  }
  // The lowest addresses come first, because the heap grows upwards from the executable.
  const uintptr_t stride = std::max<uintptr_t>(range.size() / kMaxMappingAttemptCount, kPageSize);
  for (uintptr_t address = range.begin; address < range.end; address += stride) {
    const uintptr_t page = (address + kStubSize) / kPageSize * kPageSize;
    if (page < range.end && map_stub_page(page) != 0) return try_page(page);
  }
  return 0;
}

uint8_t CodeStubs::get_patched_byte(uintptr_t address) const {
  const auto patch = patches_.find(address);
  return patch != patches_.end() ? patch->second : *reinterpret_cast<const uint8_t*>(address);
}

// A site of four bytes is shorter than a jump, and the next instruction may be a branch target. So
// that instruction stays, and its first bytes also serve as the high bytes of the displacement.
// They restrict the stub to a range of addresses; each padding prefix selects another range.
uintptr_t CodeStubs::write_jump_to_new_stub(const AtomicSite& site) {
  const auto address = reinterpret_cast<intptr_t>(site.address);
  for (unsigned padding_size = 0; padding_size <= kMaxPaddingSize; ++padding_size) {
    const intptr_t jump_end = address + padding_size + kJumpSize;
    const unsigned free_byte_count = std::min(site.size - padding_size - 1, 4U);
    intptr_t min_distance = -kMaxStubDistance;
    intptr_t end_distance = kMaxStubDistance;
    if (free_byte_count < 4) {
      uint32_t fixed_bits = 0;
      for (unsigned index = free_byte_count; index < 4; ++index) {
        fixed_bits |= uint32_t{get_patched_byte(jump_end - 4 + index)} << 8 * index;
      }
      min_distance = static_cast<int32_t>(fixed_bits);
      end_distance = min_distance + (intptr_t{1} << 8 * free_byte_count);
    }
    const intptr_t begin =
        std::max(jump_end + std::max(min_distance, -kMaxJumpDistance), kMinAddress);
    const intptr_t end = jump_end + std::min(end_distance, kMaxJumpDistance);
    const uintptr_t stub =
        begin < end ? allocate_stub({static_cast<uintptr_t>(begin), static_cast<uintptr_t>(end)})
                    : 0;
    if (stub == 0) continue;
    uintptr_t position = address;
    for (unsigned index = 0; index < padding_size; ++index) patches_[position++] = kPaddingPrefix;
    patches_[position++] = kJumpOpcode;
    for (unsigned index = 0; index < free_byte_count; ++index) {
      patches_[position++] = static_cast<uint8_t>((stub - jump_end) >> 8 * index);
    }
    return stub;
  }
  return 0;
}

uintptr_t CodeStubs::allocate_distant_stub() {
  const uintptr_t stub = allocate_stub({0, UINTPTR_MAX});
  if (stub == 0) throw std::runtime_error("no memory is free for a stub");
  return stub;
}

uintptr_t CodeStubs::write_trap_to_new_stub(const AtomicSite& site) {
  const auto address = reinterpret_cast<uintptr_t>(site.address);
  patches_[address] = kTrapOpcode;
  return traps_[address] = allocate_distant_stub();
}

void CodeStubs::add_atomic_stub(const AtomicSite& site) {
  const uint8_t* const successor = site.address + site.size;
  const uintptr_t near_stub = write_jump_to_new_stub(site);
  StubWriter writer(near_stub != 0 ? near_stub : write_trap_to_new_stub(site));
  writer.append_bytes({0x64, 0x80, 0x3c, 0x25});  // cmpb $0, %fs:OFFSET
  writer.append_value(get_turn_flag_offset());
  writer.append_bytes({0});
  uint8_t* const ordered_branch = writer.begin_branch();
  writer.append_site_instruction(site);
  writer.append_jump(successor, near_stub != 0);

  writer.finish_branch(ordered_branch);
  writer.append_call(tidemark_wait_for_turn_trampoline);
  writer.append_site_instruction(site);
  // A failed CMPXCHG keeps the turn, because its failure depends on the time of an earlier load.
  uint8_t* const failure_branch = site.is_compare_exchange ? writer.begin_branch() : nullptr;
  writer.append_call(tidemark_pass_turn_trampoline);
  if (failure_branch != nullptr) writer.finish_branch(failure_branch);
  writer.append_jump(successor, near_stub != 0);
}

void* CodeStubs::add_unordered_stub(const void* function, const char* cause) {
  const uintptr_t stub = allocate_distant_stub();
  StubWriter writer(stub);
  // R11 carries no argument.
  writer.append_bytes({0x49, 0xbb});  // movabs $CAUSE, %r11
  writer.append_value(cause);
  writer.append_call(tidemark_abandon_order_trampoline);
  writer.append_indirect_jump(function);
  return reinterpret_cast<void*>(stub);
}

// It changes nothing unless all pages have become writable.
long CodeStubs::write_patches() const {
  std::set<uintptr_t> pages;
  for (const auto& [address, byte] : patches_) pages.insert(address / kPageSize * kPageSize);
  long result = 0;
  for (const uintptr_t page : pages) {
    result = std::min(
        result, call_kernel(SYS_mprotect, page, kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC));
  }
  for (const auto& [address, byte] : patches_) {
    if (result == 0) *reinterpret_cast<uint8_t*>(address) = byte;
  }
  for (const uintptr_t page : pages)
    call_kernel(SYS_mprotect, page, kPageSize, PROT_READ | PROT_EXEC);
  return result;
}

void CodeStubs::activate_stubs() {
  for (const auto& [page, used_size] : page_sizes_) {
    check_protection_change(call_kernel(SYS_mprotect, page, kPageSize, PROT_READ | PROT_EXEC));
  }
  if (patches_.empty()) return;
  active_traps = new std::map(traps_);
  if (const auto reason = suspend_threads(kSuspensionTimeout)) throw std::runtime_error(*reason);
  const long result = write_patches();
  resume_threads();
  check_protection_change(result);
}

bool handle_atomic_trap(const siginfo_t& info, void* context) {
  if (info.si_signo != SIGSEGV || info.si_code != SI_KERNEL || active_traps == nullptr)
    return false;
  greg_t& address = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  const auto trap = active_traps->find(address);
  if (trap == active_traps->end()) return false;
  address = static_cast<greg_t>(trap->second);
  return true;
}

}  // namespace tidemark
