# A region outlived the critical section that created it

Finding: `kill_after_region_creation`, by the tester of the core (a model).

- **Symptom.** A rank took an index under a lock, created the region of that name, and failed. The lock was freed, the next rank took
  the same index with another size, and the job ended. A size from a random number made the restarted rank collide with itself.
- **Cause.** A creation is durable at once, but neither saved the rank's inputs nor reserved its locks.
- **Fix.** A creation is an output. The call log gets a binding record, and the backups have it and the reservations before the request
  leaves the node. That includes the heap's claims.
- **Cost.** From the code: each mapping asks its node whether the region exists, and a new one takes one round trip to the backups.
- **Test.** The finding's script, which now also has a random size.
- **A bug of that fix** (`clock_after_repeated_heap_growth`, by a tester of the core, a model). A restarted rank that found its heap claim
  never consumed the record, so it still counted as replaying and logged no clock readings; a second crash then lost it. The reader now
  removes these records once it knows the end of the log.
- **Limit.** A rank that starts again in `main` finds the region, like any other outside effect. Undoing a creation would need to know
  that no other rank has mapped the region, and nodes answer such requests from their own tables.
