# The contract's tests with resumes, etcd and LLVM's OpenMP

All runs shared four overloaded cores.

| Run | Jobs with faults | Result |
|---|---|---|
| Each exact, combinable row with the solver's points, with a `job_kill`, at 98936ca6 | 87 | 81 exact. Three are unverified, as documented, because a subprocess follows the snapshot. Three failed in the driver, which did not yet join the two jobs' streams for `check_result`, or allow each rank an incomplete line |
| `--combinations 70 --seed 5000 --job-kills` | 70 | 53 exact, 16 unverified, 1 refused; none failed |
| The seeds from 6000 to 6259 that have their own etcd or LLVM's runtime | 105 | 77 exact, 27 unverified, and [one bug](../bugs/python-under-execute-only-wrapper.md) that needs neither |
| `random_campaign.py`, seeds 3000 to 3003 | 4 | All passed |

**NFS.** Seed 3000 of `random_campaign.py` ran in the findings' guest, with a `nosharecache` mount of NFS 4.2 for each host. On emulated processors, its first
snapshot took 279 s, and its stop ended after 487 s. The resume had not reached its next fault five minutes later, and the run was ended without a verdict.
A campaign on NFS needs real machines or KVM.
