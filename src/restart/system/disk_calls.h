// System calls on a checkpoint's file, with a timeout. No signal interrupts a call that waits for a
// hung disk, so a library thread makes the call, and its caller can abandon it.
#pragma once

#include <atomic>

#include "restart/system/raw_system_call.h"

namespace tidemark {

inline constexpr const char* kDiskThreadName = "tidemark-disk";

// Does nothing if the thread runs. See LibraryThread for when it may be called. While
// `is_disk_hung` is set, calls time out early, so that the timeouts of a node's workers do not add
// up.
void start_disk_thread(const std::atomic<bool>& is_disk_hung);
// For a restored process, in which the thread of the image does not exist.
void abandon_disk_thread();

// Like invoke_system_call(), for one caller at a time. Returns -ETIMEDOUT after 30 s, and at once
// while such a call has not returned. That call may still read its buffers. Without the thread,
// there is no timeout.
long invoke_disk_call(long number, const SystemCallArguments& arguments);

template <class... Arguments>
long call_disk(long number, Arguments... arguments) {
  return invoke_disk_call(number, {to_system_call_argument(arguments)...});
}

}  // namespace tidemark
