# Strided reads allocate the states of all skipped blocks

Finding: `strided_reads_exceed_memory_limit`, by a tester of the core (a model).

- **Symptom.** Reading 20 MiB with a stride of 16 MiB took 154 MiB, beyond the node's memory limit.
- **Cause.** Each fault stored unchanged values into the state of every block in its read-ahead window, which allocated those pages of the table.
- **Fix.** It stores only changes. The worker now takes 21 MiB.
