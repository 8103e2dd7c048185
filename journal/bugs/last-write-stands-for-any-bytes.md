# A rank's last write stood for any bytes, long after it had returned

Finding: `rollback_discards_edit_of_closed_file`, by the tester of the operator's tools (a model).

- **Symptom.** A rank overwrote and closed a file, and the job was killed before its next barrier. The rollback discarded another program's later edit, with status 0.
- **Cause.** The write's result stayed in memory until the next intent or arrival, so the rollback took the write for an interrupted one.
- **Fix.** A `close` writes the pending results.
- **Rejected.** Writing each result at once, which would double the journal's round trips per write on NFS. So the last write through an open descriptor still has this gap, which the manual states.
- **Test.** The finding.
