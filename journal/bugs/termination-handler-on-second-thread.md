# The output of a termination handler sometimes had no undo record

- **Symptom.** After `SIGTERM`, a handler appended to a file. The resume was exact in most runs, and unverified in the others.
- **Wrong guess.** That the signal interrupts the recording of a call, where `is_recorded_thread` is false. Such signals are already deferred.
- **Cause.** The library blocks signals on the initial thread inside a barrier, so the kernel chose the idle second thread of OpenMP. A handler that
  wrote its thread's name showed it: in 40 runs under load, all 11 with a handler on that thread had the mark of an incomplete journal, and none of the other 29.
- **Rejected.** Forwarding the signal to the initial thread changes where a program's handler runs, and fails if the program blocks it there.
- **Fix.** Another thread's output has no record because it is unordered with the rank's image. A process that has accepted `SIGTERM` has no further
  image, so from then on every thread writes records, under one mutex. An arrival at a barrier takes that mutex too, so no record has an outdated barrier.
- **Test.** `outputs_of_termination_handlers_on_other_threads_are_rolled_back` blocks the signal on the initial thread.
