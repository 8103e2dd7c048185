# A crash of the barriers' root discarded reductions

Finding: `root_crash_discards_reductions`, by the tester of membership (a model). It is the remainder of [an earlier bug](reductions-fail-after-crash.md).

**Symptom.** After a crash of node 0, the restarted rank got no result for a barrier that had completed with one, and its replay diverged.

**Causes.** The bound adds a subtree's total to the needs of the node's own ranks, and a new root has the whole total for the first time. The recovery also applied it to completed barriers.

**Fix.** A recovery discards exactly the arrays that the barrier's release had discarded, on each node that has seen that release. After the first epoch the bound
counts no ranks: what remains is the total and three copies of the results, which the first root has checked too.

**Cost.** After any change of the configuration, reductions that only the ranks' copies push over the limit get a warning and no error.

**Limit, from reading.** A node with a lower limit that cannot hold even that remainder still discards the arrays of later barriers, once it has the whole total.

**Test.** The finding.
