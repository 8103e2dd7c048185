# Array reductions are outside the memory budget

Finding: `reductions_exceed_memory_limit`, by the tester of stress and limits (a model). It is open.

- **Symptom.** Four ranks per node each sum 4 MiB per step. The node's process takes 962 MiB under a limit of 256 MiB,
  and its warning blames the program.
- **Cause, from reading.** Each element is an `ExactSum` of about 100 bytes. Every primary and backup shard keeps those
  of up to three barriers, and no account has them.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
