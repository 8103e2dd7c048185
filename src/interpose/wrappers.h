// What the wrappers of I/O functions share. They are not noexcept: cancellation unwinds them.
#pragma once

#include <atomic>

#include "common/reserved_addresses.h"
#include "interpose/redirection.h"
#include "interpose/system_calls.h"

// Ends the process with the report of _FORTIFY_SOURCE.
extern "C" [[noreturn]] void fail_fortify_check() __asm__("__chk_fail");

namespace tidemark {

// No address of the process is shared before interpose_system_calls().
inline std::atomic<uintptr_t> shared_base_address = uintptr_t{1} << 63;
inline std::atomic<PathObserver> path_observer = nullptr;
inline std::atomic<OutputObserver> output_observer = nullptr;

inline bool is_shared(const void* address) {
  return reinterpret_cast<uintptr_t>(address) -
             shared_base_address.load(std::memory_order_relaxed) <
         kReservedAddressSize;
}

inline void report_output(const void* address, size_t size) {
  const OutputObserver observer = output_observer;
  if (observer != nullptr && is_shared(address)) observer(address, size);
}

// For the _chk variants.
inline void check_capacity(size_t size, size_t capacity) {
  if (size > capacity) fail_fortify_check();
}

std::vector<Redirection> list_descriptor_wrappers();
std::vector<Redirection> list_stream_wrappers();
std::vector<Redirection> list_path_wrappers();
std::vector<Redirection> list_mapping_wrappers();

}  // namespace tidemark
