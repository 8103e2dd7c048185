// The log has only the initial thread's descriptor numbers, and other threads get the lowest free
// one. So an attached replay keeps each number occupied that the log will open before it uses it.
#pragma once

namespace tidemark {

// Follows restore_descriptors().
void reserve_logged_descriptors();
// Precedes the repetition of a call that has returned `descriptor`, which the caller replaces with
// dup3(). The replay fails if another thread keeps that number.
void take_reserved_descriptor(int descriptor);
// Likewise for dup2() and dup3(), whose target may be in use.
void clear_descriptor_reservation(int descriptor);
// Repeats close().
void close_replayed_descriptor(int descriptor);

}  // namespace tidemark
