// The signal masks that other threads have set before the call filter could emulate that.
#pragma once

#include <optional>
#include <string>

namespace tidemark {

// Removes SIGSYS and kSuspendSignal from the masks of the other threads. It interrupts each wait
// with a signal set, such as sigwait(), so a call after apply_filter() makes the filter trap the
// repetition of that wait. Returns why a thread still blocks SIGSYS.
std::optional<std::string> unblock_library_signals();

}  // namespace tidemark
