# The output of a wrapper that has run a debugger is lost with its host (open)

Finding: `output_of_untraced_wrapper_is_lost`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The job ended with 0, and no host had the file of rank 1.
- **Cause.** The wrapper's trace ends when one of its processes uses `ptrace`, and later outputs are unknown.
- **Fix.** None was built. Marking each rank with a void trace would make every wrapped job unverified after a host's loss where `ptrace` is refused, even without any output.
- **Test.** The finding's script shows the bug, and its control passes. A set-user-ID program in place of `strace` did not show it, in a job of root.
