# An iteration of a dynamic OpenMP loop waits for ever for a later one (open)

Finding: `dynamic_iteration_waits_for_later_one`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** A loop of four iterations had not ended after 25 s. With `--openmp native` the job took 1 s.
- **Cause.** Dynamic loops get a fixed schedule, so that a replay repeats them. The other thread has finished its iterations, and waits for no turn that could time out.
- **Fix.** None was built. An idle thread would have to take iterations from a slow one, which makes the sums of uneven loops depend on their timing.
- **Test.** The finding's script shows the bug, and its control passes.
