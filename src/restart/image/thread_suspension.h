// The part of thread suspension that saving and restoring an image use. A suspended thread waits in
// the handler of kSuspendSignal, and its replacement continues there.
#pragma once

#include "restart/image/image_format.h"

namespace tidemark {

// Calls `save` inside the handler of kSuspendSignal, so that the stack has the caller's registers.
// `save` receives a header that leads back here. Each process that restores it calls `restore`
// instead, after it has recreated the suspended threads. Returns false if the signal was not sent.
bool call_with_saved_registers(void (*save)(ImageHeader& header),
                               void (*restore)(std::string_view message));

// Converts the kernel's identifier of a suspended thread, or of the caller, to the argument of
// translate_thread_id().
int get_original_thread_id(int thread_id);

}  // namespace tidemark
