# A rank that is held for a move keeps its flock

Finding: `held_rank_keeps_flock_of_moving_rank`, by a tester of fixes (a model). It is open.

- **Symptom.** Two moving ranks write a file under one `flock`, which spans their commits. The job stalls, and the move is cancelled.
- **Cause.** A move needs all its ranks held at once. The first one waits at its output with the `flock`, so the second reaches no checkpoint.
- **Fix.** None was built. Moving one rank at a time after such an attempt would avoid the dependency, but `MoveAnswer` and the next epoch accept or cancel all moves together, so it changes the protocol and the membership's plan.
  By reading, it would also gain little: the rank would move while it holds a `flock` that the other one takes, which makes the job unverified.
