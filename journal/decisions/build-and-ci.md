# The build and the queue of tests

A build took 55 processor-minutes, and `.ci/run` 42 minutes on 32 cores. 232 object files each compiled fmt. Six ctest runs and
the findings ran in series, 17 or 11 tests at a time, and each ended with an idle tail. [check-time](../measurements/check-time.md) has the earlier steps.

Except for [the cold build](#the-cold-build), all figures are processor seconds with GCC 12, measured once on a machine with a load average between 15 and 160.
On 32 cores, a full `.ci/run` of 890b8a0a took 1,284 s, of which the queue of 4,756 tests took 1,010 s. Its ccache was partly warm, and another
build and job ran during its first six minutes. That misses the target of 20 minutes. `make check` took 40 s after a change of one source file.
Both were measured once.

## The build

| Change, each alone | Sample | Before | After | Kept |
|---|---|---|---|---|
| fmt, spdlog and Asio compiled once | 6 random files of the worker and the protocol | 37.2 | 24.7 | Yes |
| | 6 of the node, the command and the transport | 31.2 | 18.6 | Yes |
| | 6 test files | 42.8 | 38.1 | Yes |
| A precompiled header with the standard library and fmt | The first 6 files | 24.7 | 21.9 | Yes |
| cereal in that header | The same | 21.9 | 22.2 | No |
| Asio and spdlog too | The same | 22.2 | 22.3 | No |
| `-O1` for test sources | The 6 test files | 41.3 | 32.2 | No |
| One unity file per directory | `simulator`, `etcd/managed`, `snapshot`, `protocol/engine`, `cli/launch` | 182, 73, 69, 50, 50 | 78, 37, 34, 21, 18 | No |
| ccache, in a second checkout | The command, 412 files | | 52, all hits | Yes |

The kept changes save about 40% of the product's compilation, and less of the tests'. That misses the target of one half. What remains is mostly
the optimization of `std::variant` of all messages, which each file that copies a message instantiates again.

- **Libraries.** Debian has no static fmt or spdlog, and the shared ones would be new dependencies. `src/libraries` includes their installed `-inl.h`
  headers, and instantiates the templates that Tidemark uses. It builds with fmt 9 and 12. `libtidemark` has the same dependencies, imports, 31 exports
  and number of initializers as before, and 11% less code. Some files had got `<algorithm>` through fmt's implementation.
- **Precompiled headers.** The guess that more headers gain more was wrong: instantiation costs more than parsing. GCC rejects a header of `-fPIC` in a file of
  `-fPIE`, so the tests have their own. A precompiled header also stores optimization options, so the directories with `-ffp-contract=off` use none,
  as a precaution.
- **`-O1` for tests** was in bbae087b. The linker may select a test's copy of an inline function, so tests would not run the product's code.
- **Unity builds** gain most, and would reach the target. But one of six directories already failed with two `kTickInterval` in anonymous namespaces, two changes
  that each compile can collide after a merge, and one edit would recompile the directory for up to 78 s. They would save about one minute of CI.
- **ccache** hits across checkouts with `base_dir`. Its depend mode saves the preprocessor's run at each miss.
- **Lint.** clang-tidy takes 2.3 s per file, and 2.1 s with a single cheap check, so removing checks gains nothing. Lint now starts with the builds instead of after one.

## The cold build

`make build-tests COMPILER_LAUNCHER=` ran without `build/`, without ccache and with its packages installed, with 32 jobs on an idle 32-core AMD EPYC
virtual machine. The two commits alternated, without a warm-up. Each cell has the three runs in their order.

| Commit | Object files | Elapsed seconds | Processor seconds, user and system |
|---|---|---|---|
| `9dbcd8df`, before these changes | 772 | 236, 205, 209 | 6,462, 5,608, 5,696 |
| `931c2f94` | 821 | 153, 167, 155 | 3,881, 4,185, 3,827 |

The medians fell by 26% and 32%, although the restart contract added files. The earlier commit takes 95 processor-minutes here, so the 55 above
are not comparable with these figures.

## The queue

| Option | Verdict |
|---|---|
| One ctest for each build, concurrently on disjoint processors | Not built. The shares would need tuning, and each still has a tail |
| A scheduler of our own | Not built. ctest already has weights, exclusive tests, timeouts and skips |
| A generated test file with the tests of all builds | Chosen |

| Suite | Tests | Elapsed seconds, summed | Processor seconds |
|---|---|---|---|
| `default`, the first 1,754 in the queue's order | 2,047 | 11,800 | 9,900, of which 6,700 are the three labels `faults*` |
| `findings`, with 28 tests of `contract` | 491 | 5,300 | 3,000 |

All suites are estimated at 19,000 processor-seconds, or 10 minutes of 32 cores.

- ctest gives free processors to any test that fits, so narrow tests can delay wide ones until the end. `COST` is therefore seconds times `PROCESSORS`.
- A test gets 1.4 processors for each busy core, and a Python test at least two. So at most 16 fault tests run at once; 17 had passed before.
- The first `costs.txt` comes from the loaded machine, so its seconds are too high and its cores too low.
- A script wraps each test to record its time, because ctest reports neither start times nor processor time.
- One test never runs in two suites at once, which the order by cost would otherwise cause.
- A suite that cannot be listed fails as one test. At first it stopped the whole queue.
- `Aquifer.FilesEqualAnUndisturbedRunAfterNodeKill` runs alone, and took 215 s on 1.7 cores. The other seven exclusive tests take 9 s together.

## What does not shorten the queue

Each figure is one measurement of processor seconds, at a load average above 100.

| Option for `asan_simulator` | `TokenPrefetch.*` | `Simulator.NoRankLeavesTheBarrierOfAStop` | The build of `protocol_tests` | Kept |
|---|---|---|---|---|
| No sanitizer | 7 | | | |
| `-Og` | 55 | 44 | 1,772 | Yes |
| `-O1` | 45 | 36 | 2,250 | No |
| `-Og` with `malloc_context_size=0` | 49 | | | No |

`-O1` would save a fifth of the suite's 4,400 s, and this one target's compilation takes back more than half of that. A sample of four files had
predicted 9% instead of 27%. The sanitizer's own library takes 28% of the time, and without stack traces its reports would name no allocation.

`kill_after_release_that_reached_homes_but_no_backup` takes over 200 s in each mode. It kills six nodes whose packets are dropped, under `--failure-timeout 60`, and spends
most of its time waiting for the next steps, which fits a lease of 30 s for each. A shorter timeout could evict a node before its kill, so it stays.

## Four flaky findings

`saved_output_descriptor_unprotects_rank`, `unrelated_filter_log_fails_job`, `signal_during_replay_of_outputs` and `filter_killed_with_last_output`
once failed under 25% steal time. The second tests a wrapper that the restart contract no longer keeps exact. The other three passed 13 of 13 runs each at a load
average of about 100, so competition for processors does not reproduce the failures, and their cause is still unknown. The last had started
2,000 processes within a timeout, which c1f0cbb7 changed. Each run of the queue now prints the steal time of its worst 10 s.
