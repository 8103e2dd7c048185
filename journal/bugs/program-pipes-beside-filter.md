# A program's own output pipes repeated lines and lost ranks

The tester of the wrapper fixes, a model, found it.

| Test | Symptom | Cause |
|---|---|---|
| `merged_wrapper_streams_repeat_filter_output` | Under `exec 2>&1`, a restarted filter gave 502 lines instead of 300, with status 0 | The program's standard error kept its own pipe open, so the filter's bytes had no offsets |
| `saved_output_descriptor_unprotects_rank` | After `exec 3>&1 >log`, every rank was unprotected | Descriptor 3 became a new pipe that was no standard stream |
| `silent_command_under_wrapper_loses_rank` | `system("true")` discarded a wrapped rank's checkpoint | The node took the program's pipes for those of a filter |

**Fix.** A program keeps the shared pipes if it has a filter, and keeps each one that is not its standard output or error. The check
after a shell command knows the program's pipes.
