# The worker's call filter killed a child program now and then

Finding: `child_inherits_call_filter`, by the tester of the leads (a model).

- **Symptom.** With 256 MiB of filtered code, one of a few thousand runs of `/bin/true` died of `SIGSYS`.
- **Cause.** A seccomp filter survives `execve`, and only address randomization kept a child's code out of the filtered ranges.
- **Fix.** Before a thread starts a process, the trap selects the address layout that the worker does not have
  (`ADDR_COMPAT_LAYOUT`). The libraries of the two layouts are more than 16 TiB apart.
- **Cost.** A child that was built with ThreadSanitizer needs `setarch x86_64`, unless the command line has its path.
- **What remains.** The separation is again only random where `personality` is refused, as by Docker's default seccomp profile, or
  with `vm.legacy_va_layout=1`. Under `--replication replay` it is also random for a `syscall` instruction in a child's own
  position-independent executable, which both layouts place alike.
- **Not chosen.** Syscall user dispatch ends at `execve`, but needs Linux 5.11.
- **Test.** `CallLogTest.AChildProgramHasItsLibrariesOutsideTheFilteredAddresses`. The finding's script depends on chance.

**Compared with the manual of 0.2.0.** "A rank that does something that a replay cannot repeat keeps running", and only setuid
children had a limit. The cost was a regression, which the reviewer of changed tests (a model) showed in `sanitized_child_program_fails`.

The trapped `execve` now looks for `__tsan_init` in the first 256 KiB of each executable that a word of the command line names. Such a
command gets the default layout without randomization. Its libraries are then in the 16 GiB that Linux keeps free for a randomized
stack, above the worker's. With `ulimit -s unlimited` there is no such gap, so that separation is only random. Doing this for all
children was rejected: they would lose address randomization, and a nested job its protection. So
`sanitized_program_in_script_fails` stays open.

The reverse assignment was tried with `setarch -L`: the worker gets the legacy layout, and its children the default one. The finding's script then passes. But a sanitized program that a wrapper runs before
the worker fails in the same way, and so does a sanitized worker, so that only moves the bug.
