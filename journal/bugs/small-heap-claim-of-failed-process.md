# The heap reported OUT_OF_MEMORY after a restart although it had room

Finding: `heap_claim_of_failed_process`, by the tester of the clients (a model).

- **Symptom.** A restarted rank could not allocate 1.5 MiB of a free 3 MiB.
- **Cause.** It found a part of the overflow area that its failed process had claimed, and claimed no other, whatever that part's size.
- **Fix.** It claims parts until one holds the allocation. That has no cost.
- **Test.** The finding's script.
