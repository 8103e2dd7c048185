# A rank that is held for a move keeps its flock

Finding: `held_rank_keeps_flock_of_moving_rank`, by a tester of fixes (a model). It is open.

- **Symptom.** Two moving ranks write a file under one `flock`, which spans their commits. The job stalls, and the move is cancelled.
- **Cause.** A move needs all its ranks held at once. The first one waits at its output with the `flock`, so the second reaches no checkpoint.
- **Tried, and not kept.** `advance_move` released a rank's hold once its checkpoint had passed the trial, and counted it as ready, so that the rank moves by a replay.
  In one run the finding passed in 3 s. But the move interrupted the `flock` of both ranks, and each was reported as unverified again (the finding's crash had marked them already).
  In a healthy job that would turn a cancelled move into status 1. A move also would no longer find a rank exactly at the checkpoint that it has tried.
- **Untried.** Moving one rank at a time after such an attempt would avoid the dependency, but `MoveAnswer` and the next epoch accept or cancel all moves together, so it changes the protocol and the membership's plan.
  By reading, it would also gain little: the rank would move while it holds a `flock` that the other one takes, which makes the job unverified.
