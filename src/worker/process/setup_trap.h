// Lets a program that fails before tdm_init_worker start again with an exact result, if it has had
// no effect. Each of its system calls traps until then. The first one that is not known to be free
// of effects waits until the rank's backups know of it, and ends the trapping. So does a new thread
// or process. See journal/decisions/second-starts.md.
#pragma once

namespace tidemark {

// For the library's constructor. It does nothing without kSetupTrapVariable. It announces an effect
// at once if the calls cannot be trapped, or if `has_earlier_code`.
void start_setup_trap(bool has_earlier_code);
// The program runs no more code before its first checkpoint.
void stop_setup_trap();

}  // namespace tidemark
