# Nodes exited with different statuses while the store was down

A known issue without a test, which a model had found by reading.

**Symptom.** In the membership's simulator, several nodes report different results, and the coordinator fails within the next 2 s. The
nodes then keep different results. It was not shown on real processes, where two decisions must fall within a message's latency.

**Cause.** Each node's own proposer reached its deadline at the same time, and a terminating node ignored other results.

**Fix.** A terminating node adopts and passes on a result that takes precedence: a recorded one, and otherwise the greater status. It stays
for 0.2 s after each unrecorded result.

**Limit.** A node that hears nothing in that time keeps its own result. Without the store and without messages, no agreement is possible.

**Cost.** A job whose store is down exits 0.2 s later.

**Test.** `Termination.CompetingResultsAgreeWithoutStoreAndCoordinator`.
