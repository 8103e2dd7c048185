/* A thread's live copies of shared memory, for wrappers that see only the address of a copy when it
 * ends. */
#pragma once

#include <stddef.h>
#include <tidemark/argument_copies.h>

enum { kMaxCopyCount = 32 };

static _Thread_local struct {
  const void* address;
  void* handle;
} live_copies[kMaxCopyCount];
static _Thread_local size_t live_copy_count;

/* Copies nest, so a synchronization inside one that exceeds kMaxCopyCount finds the outer ones. */
static inline void register_copy(const void* source, const void* address, const char* location) {
  if (live_copy_count == kMaxCopyCount) return;
  void* const handle = tdm_begin_argument_copy(source, location);
  if (handle == NULL) return;
  live_copies[live_copy_count].address = address;
  live_copies[live_copy_count++].handle = handle;
}

/* Ignores an `address` that is not registered. */
static inline void unregister_copy(const void* address) {
  for (size_t index = 0; index < live_copy_count; ++index) {
    if (live_copies[index].address != address) continue;
    tdm_end_argument_copy(live_copies[index].handle);
    live_copies[index] = live_copies[--live_copy_count];
    return;
  }
}
