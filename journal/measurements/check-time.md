# The time of `.ci/run`

A cold run took 1,197 s on 32 cores, and covered the fault suite only with `--restart phases`. The figures
below are from single files and suites on a loaded machine, not from a whole run.

| Cost | Before | Change |
|---|---|---|
| `make test` | 2,708 s of tests, 9 at a time: 305 s | 25 at a time, the longest first. The suites `faults_auto` and `faults_replay` add 154 tests, which took 36 and 46 CPU-minutes on four shared cores |
| AddressSanitizer | 4,303 s of tests, 9 at a time: 483 s | The simulator's 2,014 s run beside the others, 17 at a time each, the longest first. No sweep had to be split, because the longest takes 160 s |
| clang-tidy 14 | 68 CPU-minutes | Version 22 skips the system headers: 38 |

A wrong guess was that version 22 loses nothing. Version 14 had also proved that Clang 14 accepts the code, and
within an hour three files did not compile with it. `clang-check-14` now covers the product and the fuzz targets,
but not the other tests. It takes back an estimated two thirds of the gain.

| Rejected | Why |
|---|---|
| `-O1` instead of `-Og` under the sanitizers | Compilation took 1.4 to 2.1 times as long, and a sweep was still 19 times slower than without them |
| `malloc_context_size=2` | 16% faster, but reports lose the stack of the allocation |
| `-O1` for test sources | 12 to 33% of three files' compilation, and tests would run other code than the product's inline functions |
| Precompiled headers | Not built. Parsing takes 4 to 7 s of a test file's 6 to 15 s, and clang-tidy cannot read GCC's files |

`PageRebuild.StartsAgainAfterSigkill` took 20 to 113 s. Its recovery takes 2 s, with or without the second kill; the
rest is 1,500 steps with locks. In the slowest run, the two tests beside it were 5 and 7 times slower too.

While the hypervisor took about a quarter of the processors' time, 46 findings took 1,442 s in all, and four of them failed by their timeouts or missed their
trigger: `saved_output_descriptor_unprotects_rank`, `unrelated_filter_log_fails_job`, `signal_during_replay_of_outputs` and `filter_killed_with_last_output`.
Minutes later the same 46 took 537 s with the same build, and none failed. The cause of that difference is not proved, so they count as flaky.
The findings now run 11 at a time instead of 16, which lengthens the check.
