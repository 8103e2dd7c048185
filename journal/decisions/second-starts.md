# Second starts of a command

**Problem.** A rank that fails before its first checkpoint, or falls back to `main`, runs code again whose effects nobody has
logged. Earlier fixes compared the first 4,096 lines of output and the sizes of appended files. They missed subprocesses, Fortran
and `tidemark node`, and failed exact jobs. No check of calls can prove a fallback right, because phases may share a local variable.

**Decision.** Recovery marks the rank as unverified whenever it starts in `main` under `--restart auto` and its record says that
an earlier start may have had an effect. No command has one before the backups have a `SetupEffectEntry`:

| Command | Who sends the request |
|---|---|
| An executable with `libtidemark` in `DT_NEEDED`, with glibc 2.34 | The library's constructor runs first, and traps every system call until `tdm_init_worker`. The first one outside the list of `setup_calls.cpp` waits for the backups |
| Any other | The node, before it starts the command. A rank that was never started therefore stays exact |

| Option for observing the setup | Verdict |
|---|---|
| Syscall user dispatch (Linux 5.11) | Chosen. It covers inline calls, and can be turned off. Without it, the constructor announces an effect at once |
| The call log's seccomp filter | A filter is permanent and inherited, and matches only the text of loaded libraries |
| Wrappers of the C library's functions | They miss the library's internal calls, which is how Fortran escaped the earlier check |
| `ptrace` from the node | It would also cover `env` and scripts. But it suppresses setuid, competes with debuggers and the probe of wrappers, and costs two context switches per call |
| Announce before each start, and withdraw in the constructor | It needs no reading of the ELF file, but a failure during dynamic linking would be unverified |

A thread, a child and a handler of an asynchronous signal count as effects, because they can run where no call is observed. So a
program whose BLAS starts threads in its constructor has no exemption. Handlers of the signals that dump core are permitted,
since Fortran's runtime installs them, also for `SIGSYS`.

**Another host.** The first version treated an exact second start as a first one. A rank whose input was staged on each host's
disk then read another rank's part, with status 0. The trap now records the setup's paths, and `tdm_init_worker` checks them
like those after a restore (`setup_paths.h`). A command that was never started is still a first start, as in a job that forms without a node.

**Limit.** If another library is linked with `-z initfirst` after Tidemark, constructors run before the announcement.

## Related refusals

- **Another worker count.** A snapshot does not say how a region is indexed, so the program must declare with
  `TDM_ANY_WORKER_COUNT` that no element belongs to a rank. Manifests now record the count. Refusing those without one would
  have stopped every stored snapshot, also with an unchanged count, so they are accepted.
- **Unmarked split barriers.** A rank that starts again after `tdm_arrive_at_barrier` cannot tell whether a read precedes the second half.
  The earlier code compared the sites of reads across steps, and missed a site that one step alone used. The position's page now
  records such an arrival, and every read before the next commit is refused.
