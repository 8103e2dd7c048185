// Keeps the undo journal of a rank whose process is part of its job's snapshots. Every change of a
// file is preceded by its records, or by a mark that the journal is incomplete.
#pragma once

#include "restart/files/undo_interface.h"
#include "restart/log/call.h"
#include "restart/log/log_state.h"

namespace tidemark {

// These enclose a live output of the initial thread.
void begin_undoable_call(const Call& call);
void finish_undoable_call(const Call& call, long result);
// Precedes an operation whose effects on files have no records. Async-signal-safe.
void mark_undo_journal_incomplete(const FixedMessage& reason);

}  // namespace tidemark
