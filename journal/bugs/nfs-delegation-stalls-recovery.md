# An NFS read delegation stalls the membership directory

Finding: `nfs_delegation_stalls_recovery`, by the tester of sites (a model). It is open.

- **Symptom.** With `--membership-directory` on NFS 4, the recovery from a host's power loss takes 98 s instead of about
  10 s.
- **Cause, from reading.** Each client holds a read delegation of the current record. `prune_records` unlinks that file
  inside the swap, and the server delays the call until the failed client's lease has expired.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
