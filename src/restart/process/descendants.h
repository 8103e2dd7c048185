// Finds the processes that the program has started, also those whose parents have exited, as with
// system("command &"). A failure of the host ends them, and no replay would start them again.
#pragma once

namespace tidemark {

// Precedes the creation of a process. Thread-safe and async-signal-safe. The mark stays on this
// process until clear_descendant_mark(), so no image has it.
void mark_future_descendants();
// Requires that the other threads are suspended, and that has_child_process() is false.
void clear_descendant_mark();
// Whether a running process with the mark is `target`, or is in the process group `-target`.
bool has_running_descendant(int target);

}  // namespace tidemark
