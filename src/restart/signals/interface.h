// The functions of the layer `signals` that the worker calls. The rules of call_log.h apply.
#pragma once

namespace tidemark {

// The handler of kSuspendSignal calls this first, for threads that had an alternate signal stack
// before install_call_filter(); see signal_stacks.h.
void enlarge_signal_stack(void* context);
// Precedes each wait for a grant, while no mutex is held; see handled_signals.h.
void repeat_signals_before_grant();
// Follows the last commit of an attached replay, before which no asynchronous handler runs.
void end_signal_deferral();
// Precedes each commit and its checkpoint, on any thread. A replay may have ended in a hint.
void release_signals_before_commit();
// Precedes and follows each synchronization function of the API; see handled_signals.h.
void advance_synchronization_position();

}  // namespace tidemark
