# Spares counted as capacity for a new region

Finding: `spares_count_as_region_capacity`, by a tester of the core (a model).

- **Symptom.** A region that did not fit was accepted, and the job ended once it was written.
- **Cause.** The check divided the replicas among all members.
- **Fix.** It counts the nodes that have a replica. So does the limit on moves of homes, which shares that code.
- **Test.** The script.
