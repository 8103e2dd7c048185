// The functions of the layer `process` that the worker calls. The rules of call_log.h apply.
#pragma once

namespace tidemark {

// A child prevents checkpoints until the program has waited for it, and any other descendant
// until it has exited; see descendants.h.
bool has_child_process();

}  // namespace tidemark
