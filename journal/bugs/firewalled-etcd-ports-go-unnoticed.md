# Blocked etcd ports went unnoticed

Finding: `firewalled_etcd_ports_go_unnoticed`. Found by the tester of the operator's tools, a model.

**Symptom.** `doctor` passed and the job counted as healthy, but one crash ended it.

**Cause.** Every check needed only a quorum, which the two other hosts formed.

**Fix.** In `doctor`, each node listens on its three ports during the survey, and connects to those of the nodes that have answered. In a job,
the periodic check connects to the discovery port of each initial etcd node and to the other ports of each etcd member, until each has accepted once.
Three failures over at least 7 s are a fault of the store.

**Cost and limits.** A port that is blocked later is not noticed. Repeated connections would fill etcd's log, and would report each partition as a fault of the store.

**Test.** The finding's script shows the warning. One crash still ends the job, which is the open finding `crash_with_firewalled_etcd_ports`.
