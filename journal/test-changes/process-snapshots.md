# Tests changed for snapshots with process images

| Test | Change | Reason | Old and new verdict |
|---|---|---|---|
| `LocalDisks.*` | A disk has 6 files instead of 4. Where a test damaged or removed one part, it now does so to both copies. `MissingDiskRefusal` loses two disks, `CopiedFilesResumeOnFewerHosts` resumes from the one merged disk, and `AbsentNode...` removes the newest part's second copy instead of adding the previous one's | Each part has two copies, so the old faults no longer lose a part. The new `AnyDiskOrCopyMayBeLost` applies those | Five failed with two copies. All pass |
| `local_disks_keep_damaged_generation` | It truncates both copies of the part | Likewise | Not reached with two copies. Passes |
| `SnapshotStorage.*` | `add_inventory` gets a node | Its signature | Pass, pass |
| The simulator's scenarios with conditions and snapshots | One node asks for a stop in every second epoch, which then fails. No rank may leave that barrier before | The new flag of the barrier | Pass, pass |
| The contract's rows `*_resume` and `*_worker_count` | The job that writes their snapshot passes `TDM_RESUMABLE` | They resume it with another command, which a snapshot with processes refuses | Unchanged verdicts and messages |

A tester (a model) that did not write the change accepts these. Each old fault now hits every copy, the assertions are unchanged, and a new test has the single faults.

A second model that did not write the change agrees. `AbsentNode...` still leaves the previous generation complete and the newest one not, and `CopiedFilesResumeOnFewerHosts`
still needs the copied files. `undeclared_resume` keeps its message, but its snapshot now comes from a program with `TDM_RESUMABLE`.

## The handler of `SIGTERM`

`outputs_of_termination_handlers_are_rolled_back` required status 0 after a signal handler had written a file. The manual says that such a resume is unverified, and
it is exact only if the signal interrupts the rank at certain points. The test failed once in a full check. With rank 0's handler silent, it still failed in 9 of 81 runs
under load, so that rank's system calls were a wrong guess. The points have not been identified.

Two tests replace it, and passed 64 runs each under that load. `outputs_after_termination_signal_are_rolled_back` has the same assertions, but its handler sets a flag, and
the program writes afterwards. `outputs_of_termination_handlers_are_rolled_back_or_unverified` keeps the handler, and requires exact files in both outcomes.
**It is weaker:** it also accepts status 1 with the handler as the cause. No independent reviewer has checked this change.

The cause was found later: the handler had run on the second thread of OpenMP ([the account](../bugs/termination-handler-on-second-thread.md)).
`outputs_of_termination_handlers_are_rolled_back` is back with its original assertions, and the weaker test is gone. A new one forces that thread.

## The states of files

| Test | Change |
|---|---|
| `open_file_that_changed_after_stop_is_unverified` | It expects the new message, with the file's present size in place of the rank |
| `journal_that_may_be_outdated_is_unverified` | Its first job resumes from a copy, and appends to `held/4`. The second one required that a resume from the original is not unverified, although that file was wrong. The test now restores the file between the jobs. Its assertions are unchanged |

A model that did not write these changes has compared the tests with their earlier versions, and accepts them. The handler's test has its first
assertions again. The second row's test was wrong: it required a verified resume with a changed file. Its cases now each reach their own cause.
