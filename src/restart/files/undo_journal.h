// Keeps the undo journal of a rank whose process is part of its job's snapshots. Every change of a
// file is preceded by its records, or by a mark that the journal is incomplete.
#pragma once

#include "restart/files/undo_interface.h"
#include "restart/log/call.h"
#include "restart/log/log_state.h"

namespace tidemark {

// Precedes a live output of the initial thread, or any for which accepts_unlogged_outputs().
// Returns the call's number for finish_undoable_call(), which follows it.
uint64_t begin_undoable_call(const Call& call);
// `is_synced` means that the call's change is durable before the rank's next call or arrival.
void finish_undoable_call(uint64_t number, const Call& call, long result, bool is_synced);
// Precedes each logged call of the initial thread. In a stop, the other ranks stay at their cuts,
// so this one must not wait for their files or file locks before its own.
void cut_snapshot_before_call(const Call& call);
// Returns null if the rank has no journal. Async-signal-safe.
const char* get_undo_directory();
// Follows a successful call, live or replayed, on any thread.
void track_snapshot_paths(const Call& call, long result);

// The log has ended, and the process takes no further checkpoint. No image can then have a part of
// an output of another thread or of a signal handler, so those get records too. Both functions are
// async-signal-safe.
void accept_unlogged_outputs();
bool accepts_unlogged_outputs();

// Precedes an operation whose effects on files have no records. Async-signal-safe.
void mark_undo_journal_incomplete(const FixedMessage& reason);

}  // namespace tidemark
