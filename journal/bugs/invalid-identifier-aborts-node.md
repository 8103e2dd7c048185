# A message with an invalid rank or block aborts a node (open)

Found by an outside review, a model, from reading (K59). No script shows it, and no code was tried.

**Cause.** The decoder bounds lengths, but not identifiers. The handlers treat those as invariants.

**Why it stays.** Only a holder of the secret can send such a message, and it can already run code as the user. So it comes from a defect, and each other reaction is worse than the abort, which the job
survives like any crash. A dropped message is never repeated within its epoch, so the job would hang. Ending the job, as for a message that cannot be decoded, loses it.
Evicting the sender would be better, but needs a check of each identifier in every message, on the protocol thread.

**Not verified.** That every handler aborts, instead of accessing memory outside a table.
