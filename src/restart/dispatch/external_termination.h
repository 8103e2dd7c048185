// Another process's SIGTERM reaches the application only if no replay will continue this process.
// Its log then ends, and it takes no further checkpoint.
#pragma once

#include <csignal>

namespace tidemark {

// Begins the handler of SIGTERM, whose mask has kSuspendSignal: a checkpoint before this function
// would pass the signal on to each successor.
void accept_handled_termination(const siginfo_t& info, const void* context);
// Follows a wait that began in the process `process_id`, and has dequeued SIGTERM. Returns false if
// a checkpoint has passed the signal on to a successor, which must wait again.
bool accept_dequeued_termination(const siginfo_t& info, int process_id);

}  // namespace tidemark
