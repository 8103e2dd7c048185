# A worker writes "the node of this worker has ended" into its program's log

Findings: `exit_message_enters_program_output`, by the tester of OpenMP regions and automatic restart, and `stop_writes_message_into_redirected_log`,
by the tester of a user's workflows (both models).

- **Symptom.** Under `./solver >log 2>&1` without `exec`, the log had that line after a kill of the node, with status 0. After each stop it made
  the resume unverified.
- **Cause.** Only the wrapper dies with its node. The program saw its channel close, and printed outside the input log and the undo journal.
- **Fix.** A worker of a job exits silently, because the job reports the node's end itself. Only a program that runs without `tidemark` prints the
  line. A stop kills each rank's whole process tree, parents first, so that no inner script runs its next command.
- **The same mistake elsewhere.** A page fault that the end of the job refused printed its error in the same way, so the fallback after the loss of a
  shard was unverified under `2>>log`. That message now counts as the program's output. Test: `test_fallback_removes_error_of_page_fault_from_log`.
