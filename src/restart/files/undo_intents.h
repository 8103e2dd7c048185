// Derives the intents of a call; see common/undo_intent.h. The functions run inside a LibraryScope.
#pragma once

#include <optional>

#include "common/undo_intent.h"
#include "restart/log/call.h"

namespace tidemark {

// Precedes a write, a truncation or an allocation. Returns nothing for a file without undo records.
std::optional<UndoIntent> describe_intent(const Call& call, int descriptor);
// Follows the call of `intent`. `is_synced` means that its change is durable before the next one.
UndoIntent describe_result(const UndoIntent& intent, const Call& call, long result, bool is_synced);
// Follows an open() that has created or emptied its file.
std::optional<UndoIntent> describe_empty_file(int descriptor);
// Precedes the first name with undo records of a file whose writes had no intents.
UndoIntent describe_unchecked_file(int descriptor);

}  // namespace tidemark
