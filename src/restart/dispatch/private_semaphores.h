// Logs the creation of a *private semaphore*: one that the initial thread creates with O_EXCL and
// unlinks before its next logged call, and that then has its initial value and no other process.
// Python's multiprocessing.Lock is one, which Numba and tqdm create at their first use. A replay
// gets a new one. Any other sem_open() ends the log.
#pragma once

namespace tidemark {

void redirect_semaphore_functions();
// Precedes each logged call and each checkpoint. Ends the log if a new semaphore still has its
// name.
void check_named_semaphore();

}  // namespace tidemark
