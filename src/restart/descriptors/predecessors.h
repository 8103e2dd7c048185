// A stopped process keeps its file locks. A successor on the same host therefore kills the rank's
// earlier processes in the same job, which it recognizes by the name of a memory file.
#pragma once

namespace tidemark {

// Precedes each call that can take a file lock, and follows the discovery of a lock. Its first call
// in a process marks that process. In a restored one, it first kills the marked processes.
void mark_lock_holder();
// Call in a restored process, which does not have the memory file of its image.
void clear_lock_holder_mark();

}  // namespace tidemark
