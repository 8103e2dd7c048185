#include "restart/threads/owned_mutexes.h"

#include <algorithm>
#include <atomic>
#include <climits>
#include <utility>

#include "restart/clocks/clocks.h"

namespace tidemark {

bool is_priority_inheritance_operation(long operation) {
  return std::ranges::count(kPriorityInheritanceCommands,
                            static_cast<int>(operation) & FUTEX_CMD_MASK) != 0;
}

long emulate_priority_inheritance(const SystemCallArguments& arguments, int thread_id) {
  auto& word = *reinterpret_cast<std::atomic<uint32_t>*>(arguments[0]);
  const int command = static_cast<int>(arguments[1]) & FUTEX_CMD_MASK;
  const long private_flag = arguments[1] & FUTEX_PRIVATE_FLAG;
  const bool is_owner = std::cmp_equal(word & FUTEX_TID_MASK, thread_id);
  if (command == FUTEX_UNLOCK_PI) {
    if (!is_owner) return -EPERM;
    word = 0;
    call_kernel(SYS_futex, &word, FUTEX_WAKE | private_flag, INT_MAX);
    return 0;
  }
  if (is_owner) return -EDEADLK;
  const bool is_real_time = command == FUTEX_LOCK_PI || (arguments[1] & FUTEX_CLOCK_REALTIME) != 0;
  const auto* deadline = reinterpret_cast<const timespec*>(arguments[3]);
  while (true) {
    uint32_t value = word;
    if ((value & FUTEX_TID_MASK) == 0) {
      // The C library reads and clears FUTEX_OWNER_DIED.
      if (word.compare_exchange_strong(value, value | thread_id)) return 0;
      continue;
    }
    if (command == FUTEX_TRYLOCK_PI) return -EAGAIN;
    // With this bit, the owner's unlock makes a system call.
    if (!word.compare_exchange_strong(value, value | FUTEX_WAITERS)) continue;
    const timespec kernel_deadline =
        deadline != nullptr
            ? to_kernel_time(is_real_time ? CLOCK_REALTIME : CLOCK_MONOTONIC, *deadline)
            : timespec{};
    const long result =
        call_kernel(SYS_futex, &word,
                    FUTEX_WAIT_BITSET | private_flag | (is_real_time ? FUTEX_CLOCK_REALTIME : 0),
                    value | FUTEX_WAITERS, deadline != nullptr ? &kernel_deadline : nullptr,
                    nullptr, FUTEX_BITSET_MATCH_ANY);
    if (result == -ETIMEDOUT || result == -EINVAL) return result;
  }
}

void abandon_robust_mutexes(int thread_id) {
  robust_list_head* head = nullptr;
  size_t size = 0;
  if (call_kernel(SYS_get_robust_list, 0, &head, &size) != 0 || head == nullptr) return;
  // The lowest bit of a link says that the mutex has priority inheritance.
  const auto get_next = [](const robust_list& entry) {
    return reinterpret_cast<robust_list*>(reinterpret_cast<uintptr_t>(entry.next) & ~uintptr_t{1});
  };
  robust_list* next = get_next(head->list);
  head->list.next = &head->list;
  for (int count = 0; next != &head->list && count < ROBUST_LIST_LIMIT; ++count) {
    auto& word = *reinterpret_cast<std::atomic<uint32_t>*>(reinterpret_cast<std::byte*>(next) +
                                                           head->futex_offset);
    // The next owner changes this link.
    next = get_next(*next);
    uint32_t value = word;
    while (std::cmp_equal(value & FUTEX_TID_MASK, thread_id) &&
           !word.compare_exchange_weak(value, (value & FUTEX_WAITERS) | FUTEX_OWNER_DIED)) {
    }
    call_kernel(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
  }
}

}  // namespace tidemark
