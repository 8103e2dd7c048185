#pragma once

namespace tidemark {

// The C library names another thread through /proc/self/task/ID/comm, and a replay gives a new
// thread another ID. So pthread_setname_np() and pthread_getname_np() bypass the log, and a replay
// executes them again.
void redirect_thread_name_functions();

}  // namespace tidemark
