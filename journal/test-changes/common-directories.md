# Changes in common directories by other processes

See [paths on another host](../decisions/paths-on-another-host.md#changes-by-other-processes).

| Test | Old verdict | New verdict | Reason |
|---|---|---|---|
| Row `copied_common_input` | Exact | Unverified | A subprocess replaces the input on each host while the job runs. The old verdict trusted that all copies were equal |
| The simulator's marks from a node | A mark | For odd ranks, a conflict of paths | The same checks now cover both |
| The findings that use `local_disks.sh` | Exact | Exact | Their marker file was created in a common directory during the job. The rank now sees it through a read-only mount |
| `dlopen_returns_earlier_library` | Exact | Exact | The script passes the inode number on by a rename. Its hard links were changes of the common file |

A tester (a model) that did not write the change accepts these. The job of `copied_common_input` was right, but Tidemark cannot tell it from one whose
copies differ, so the row now asserts the stricter rule and its cause. The findings keep their faults and assertions.

`move_leaves_unobserved_path_behind` has the same read-only mount. Its moved rank was first marked for the file `stop`, which hid the cause that it asserts.
The same tester accepts that too: only the marker's path has changed.

`SecondStartOnAnotherHost.IsExactWithCommonDirectories` created its input and its two marker files in the common directory during the job. The input now
precedes the job, and only the first start waits for the markers. The fault and the assertions are the same.

A model that did not write the change accepts it. The old test broke the new rule, and the move in `move_leaves_unobserved_path_behind` keeps its trigger.
The fixture also serves `IsUnverifiedIfItsSetupUsesALocalPath`, whose assertions are unchanged. In both tests the second start now reads its input by an
absolute path and tests no marker file, so neither still covers a relative path in a second start.
