# The error at `--unavailable-timeout`

`extend_lease_for_exit()` no longer exists; see [fencing](../decisions/fencing.md). Both tests now call `end_job()`, as the node does.

| Test | Old verdict | New verdict |
|---|---|---|
| `LeaseTest.IsExtendedForTheExitOnlyIfNoEvictionCanBeHidden`, now `IsNotExtendedForTheUnrecordedExitOfAMinority` | The node with the store gets a lease, the isolated one does not | The isolated one never has one, and the other only if the store has recorded the end |
| `ClosedConnectionTest.ExpiredLeaseIsNotExtendedWithoutProofThatTheMajorityHasExited` | No lease after the call | No lease at any time up to the node's exit, nor at its result |

## Review

A tester (a model) that did not write the change accepts both. The old lease test required a lease for a node that only reached the store, which is
the defect. Both new tests check the absence of a lease at every simulated instant instead of one, and require the node's exit, so they cannot pass vacuously.
`ExpiredLeaseIsExtendedOnceTheStoreHasRecordedTheFailure` keeps the positive case.
