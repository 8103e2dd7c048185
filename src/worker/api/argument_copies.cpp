#include "worker/api/argument_copies.h"

#include <array>

#include "interpose/wrappers.h"
#include "tidemark/argument_copies.h"
#include "worker/api/process_state.h"

namespace tidemark {
namespace {

// The location of a live copy, or null. Slots need no lock, so that copies in parallel loops make
// no system call.
using CopySlot = std::atomic<const char*>;

constinit std::array<CopySlot, 4096> copy_slots{};
// No slot from this index on has ever been used.
constinit std::atomic<size_t> used_slot_count = 0;
constinit std::atomic<uint64_t> total_synchronization_count = 0;

[[noreturn]] void exit_with_copy_error(const char* function, const char* location) {
  const LibraryScope scope;
  exit_immediately(
      fmt::format("{} was called during the lifetime of a temporary copy of a shared array, which "
                  "it can neither commit nor update. {}. Pass the whole array, or pass a section "
                  "of it to an assumed-shape argument without the attribute `contiguous`",
                  function, location)
          .c_str());
}

}  // namespace

void check_argument_copies(const char* function) {
  for (const CopySlot& slot : std::span(copy_slots).first(used_slot_count)) {
    if (const char* const location = slot) exit_with_copy_error(function, location);
  }
  ++total_synchronization_count;
}

}  // namespace tidemark

using namespace tidemark;

void* tdm_begin_argument_copy(const void* source, const char* location) {
  if (!is_shared(source)) return nullptr;
  for (size_t index = 0; index < copy_slots.size(); ++index) {
    CopySlot& slot = copy_slots[index];
    const char* free_value = nullptr;
    if (slot != nullptr || !slot.compare_exchange_strong(free_value, location)) continue;
    size_t count = used_slot_count;
    while (count <= index && !used_slot_count.compare_exchange_weak(count, index + 1)) continue;
    return &slot;
  }
  // Only a deep recursion uses all slots, and its outer copies outlast this one.
  return nullptr;
}

void tdm_end_argument_copy(void* handle) {
  if (handle != nullptr) static_cast<CopySlot*>(handle)->store(nullptr, std::memory_order_release);
}

uint64_t tdm_begin_output_copy(void) { return total_synchronization_count; }

void tdm_end_output_copy(const void* target, uint64_t synchronization_count, const char* location) {
  if (synchronization_count != total_synchronization_count && is_shared(target))
    exit_with_copy_error("a synchronization function", location);
}
