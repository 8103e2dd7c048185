#include "restart/image/clone_stubs.h"

#include <array>
#include <atomic>
#include <climits>

#include "common/check.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char tidemark_clone_stubs[];
extern "C" {
[[gnu::visibility("hidden"), gnu::used]] constinit std::atomic<uintptr_t>
    tidemark_clone_sites[32]{};
[[gnu::visibility("hidden"), gnu::used]] constinit std::atomic<long> tidemark_clone_numbers[32]{};
// One bit for each identifier below Linux's PID_MAX_LIMIT.
[[gnu::visibility("hidden"),
  gnu::used]] constinit unsigned char tidemark_reserved_thread_ids[(1 << 22) / CHAR_BIT]{};
}

// Each site has a stub for processes, which expects the call's number in %rax, and one for threads.
// They change only %rax, %rcx, %r11 and the flags. A new thread calls gettid(). If the result is
// reserved, it calls set_tid_address(NULL) and exit(0), and its parent repeats the call.
asm(R"(
  .pushsection .text
  .balign 128
  .hidden tidemark_clone_stubs
  .globl tidemark_clone_stubs
tidemark_clone_stubs:
  .set index, 0
  .rept 32
  syscall
  jmp *tidemark_clone_sites + 8 * index(%rip)
1:
  mov tidemark_clone_numbers + 8 * index(%rip), %rax
  syscall
  test %rax, %rax
  js 3f
  jz 2f
  bt %eax, tidemark_reserved_thread_ids(%rip)
  jc 1b
  jmp 3f
2:
  mov $186, %eax
  syscall
  bt %eax, tidemark_reserved_thread_ids(%rip)
  mov $0, %eax
  jnc 3f
  xor %edi, %edi
  mov $218, %eax
  syscall
  mov $60, %eax
  syscall
3:
  jmp *tidemark_clone_sites + 8 * index(%rip)
  .balign 128
  .set index, index + 1
  .endr
  .popsection
)");

namespace tidemark {
namespace {

constexpr size_t kCloneStubSize = 128;
constexpr size_t kThreadStubOffset = 8;

uintptr_t get_stub_address(size_t index) {
  return reinterpret_cast<uintptr_t>(tidemark_clone_stubs) + index * kCloneStubSize;
}

}  // namespace

uintptr_t get_clone_stub(long number, bool is_thread, uintptr_t site) {
  for (size_t index = 0;; ++index) {
    TIDEMARK_CHECK(index < std::size(tidemark_clone_sites));
    uintptr_t present_site = 0;
    if (tidemark_clone_sites[index].compare_exchange_strong(present_site, site) ||
        present_site == site) {
      if (is_thread) tidemark_clone_numbers[index] = number;
      return get_stub_address(index) + (is_thread ? kThreadStubOffset : 0);
    }
  }
}

bool is_clone_stub_address(uintptr_t address) {
  return address >= get_stub_address(0) &&
         address < get_stub_address(std::size(tidemark_clone_sites));
}

void reserve_thread_id(int thread_id) {
  tidemark_reserved_thread_ids[thread_id / CHAR_BIT] |= 1 << thread_id % CHAR_BIT;
}

}  // namespace tidemark
