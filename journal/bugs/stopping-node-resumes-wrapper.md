# SIGTERM to a node that was cut off resumed its ranks' wrappers

Finding: `stopped_node_resumes_evicted_wrapper`, by the tester of the operator's tools (a model).

- **Symptom.** The old wrapper's exit trap replaced the result that the rank's successor had written.
- **Cause.** The node continued its stopped processes for the grace period, although it had no lease.
- **Fix.** They run only with a lease, in that period too. A node that has ended without one kills them at once.
- **Regression.** When all nodes were stopped, the slowest wrapper lost its lease and its 5 s, because its peers had exited
  (`cancelled_job_loses_grace_period`, by the tester of the fixes to the operator's tools, a model). A stopping node whose lease has not expired
  now needs no grants of exited nodes.
- **Cost.** The wrappers of such a node do not run their exit handlers, and the node takes the whole 5 s to stop.
- **Tests.** The findings' scripts.
