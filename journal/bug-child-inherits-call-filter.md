# The worker's call filter killed a child program now and then

Finding: `child_inherits_call_filter`, by the tester of the leads (a model).

- **Symptom.** With 256 MiB of filtered code, one of a few thousand runs of `/bin/true` died of `SIGSYS`.
- **Cause.** A seccomp filter survives `execve`, and only address randomization kept a child's code out of the filtered ranges.
- **Fix.** Before a thread starts a process, the trap selects the address layout that the worker does not have
  (`ADDR_COMPAT_LAYOUT`). The libraries of the two layouts are more than 16 TiB apart.
- **Cost.** A child that was built with ThreadSanitizer needs `setarch x86_64`.
- **What remains.** The separation is again only random where `personality` is refused, as by Docker's default seccomp profile, or
  with `vm.legacy_va_layout=1`. Under `--replication replay` it is also random for a `syscall` instruction in a child's own
  position-independent executable, which both layouts place alike.
- **Not chosen.** Syscall user dispatch ends at `execve`, but needs Linux 5.11.
- **Test.** `CallLogTest.AChildProgramHasItsLibrariesOutsideTheFilteredAddresses`. The finding's script depends on chance.

**Compared with the manual of 0.2.0.** "A rank that does something that a replay cannot repeat keeps running", and only setuid
children had a limit. The cost is a regression: the open `sanitized_child_program_fails` passes at b9f3803.
