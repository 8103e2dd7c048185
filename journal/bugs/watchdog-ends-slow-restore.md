# The replay's watchdog ends a restore that waits for a file system

Findings: `slow_restore_loses_rank` and `nfs_write_delegation_loses_rank`, by the tester of stress and limits and the
tester of sites (models). It is open.

- **Symptom.** A protected rank is lost with "its replay failed: it made no progress". Its successor was reading the
  checkpoint from a slow disk, or opening an output of which the failed host had an NFS write delegation.
- **Cause, from reading.** `ReplayWatchdog` allows `--start-timeout` plus four times the longest interval, and the first
  progress report follows the whole restore. That is less than such a read takes, and less than the server's lease of 90
  s.
- **Fix.** None was tried. Each finding's `FINDING.md` has a proposal.
