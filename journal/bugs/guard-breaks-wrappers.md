# The guard broke the setup of ordinary wrappers

The tester of the wrapper fixes, a model, found it. Each of these wrappers had worked before the guard.

| In a restart | Symptom | Cause | Fix |
|---|---|---|---|
| `rm -rf case; cp -r template case`, or `mv` | The files landed in `case/template`, and the old ones stayed. Python's `os.rename` failed | A hidden directory could still be opened, and was not empty | Opens and listings omit hidden paths. A rename to a hidden directory moves the contents into it |
| `mkdir a; touch a/f; mv a b; rm -r b` | The rank was lost | The rename lost the flag `created` of the contents | The contents of a created directory count as created |
| `env LD_PRELOAD=x.so:$LD_PRELOAD ./solver` | The rank was lost | The value began with a space | The separator is a colon |
| A tool with AddressSanitizer | The rank was lost | Its runtime refuses an earlier library | `ASAN_OPTIONS` turns that check off |

**Cost.** Under the guard, each open for reading and each listed entry makes four more system calls.

**Remaining.** With another `/proc`, each program of the wrapper prints the loader's error about `LD_PRELOAD`. The rank continues.

**Tests.** `guard_stops_sanitized_tool`, and four tests in `tests/restart/jobs/wrapper_test.py`.
