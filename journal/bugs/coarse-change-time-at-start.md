# A file from the program's first second counts as an older input

Finding: `local_input_with_coarse_timestamps`, by the tester of the comparison of input copies (a model).

- **Symptom.** A rank created a file on a local disk with timestamps in whole seconds, and kept it open. After a crash it read, or
  wrote to, another host's file of the same size, and the job ended with status 0.
- **Cause.** The truncated change time preceded the program's start, so `is_unchanged_since_start` returned true.
- **Fix.** A change time without nanoseconds counts as the end of its second.
- **Cost.** On such a disk, an input that a wrapper has copied within that second is compared by its hash, up to 1 GiB in all.
- **What remains.** There, a second change of a hashed input within the same second and at the same size is not noticed (from reading).
- **Test.** The finding's script.
