# Exclusive pages

A model that wrote neither version has compared `tests/restart/jobs/exclusive_test.py` with that of commit `ab7a1aef`, by reading only.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `ranks_that_await_each_others_pages_do_not_deadlock` no longer requires a `recall_timeout_count` above 0 | Yes. A timeout needs a cycle through all six ranks. An owner that is still in the preceding barrier returns its pages at once, which breaks the cycle | For the promise, yes: it requires the access, the replay of rank 1, and every word. **Not for coverage:** nothing shows that a run has had the cycle. The test with a lock still requires a timeout, but of a wait for a lock, not for a page |
| The tests run under `--replication auto`, except for three | No | Their assertions are unchanged, but **the others no longer run under `replay`**, among them the kill, the crash, the snapshot and the diverging replay. The simulator draws both modes |

The kill, the crash, the snapshot and the diverging replay now run under `replay` again, as the tests named `*_under_replay`. No test requires a recall cycle yet.
