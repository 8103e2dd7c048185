# tdm_init_worker fixed the stack size of LLVM's OpenMP threads

The tester of OpenMP regions and automatic restart, a model, found it.

**Symptom.** A program that called `kmp_set_stacksize_s` after `tdm_init_worker` ended with `SIGSEGV`.

**Cause.** `initialize_runtime` ran an empty region, after which the runtime ignores that call.

**Fix.** The region is gone. Under `strace`, LLVM 14 and 23 make no system call in their first region once `omp_get_num_procs` has run, so a replay can repeat that stage.

**Still open.** The runtime reads its environment in the earlier stage, so a later `setenv` has no effect (`libomp_late_variable_is_ignored`).

| Option | Why not |
|---|---|
| Initialize at the program's first call | That call becomes an event in every such program, and a crash between a following output and the next commit loses the rank |
| The same with an [interval checkpoint](../decisions/interval-checkpoints.md) (by reading) | That closes the window, but the runtime's writable mapping in `/dev/shm` must stay outside the log. That needs a wrapper for each of its entry points, also with `--openmp native` |
| Pass changed variables to `kmp_set_defaults` | A program that sets `OMP_NUM_THREADS` for its subprocesses, after its own first call, would change its own team |
| `omp_pause_resource_all`, and initialize again | It discards what the program has set through calls |

The third option was then run with LLVM 14. The finding's threads got their stacks, but `OMP_NUM_THREADS=1` after the first region changed the team from 2 threads to 1, which it does not under `--restart phases`.
Without wrappers, nothing shows whether the program has made its first call. GCC's runtime ignores the late variable in every mode, so the same program crashes there under `--restart phases` too.

**Test.** `libomp_stack_size_is_ignored`.
