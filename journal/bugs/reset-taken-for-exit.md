# A connection reset counted as an exit

Findings: `resetting_firewall_false_data_loss` and `k07_evicted_rank_writes_files`. Found by the testers of the cluster and of the
known issues, both models.

**Symptom.** A firewall that answered with TCP resets for 1.5 s ended the job with a false "every copy was lost". Nodes behind such
a firewall were also evicted without their lease, so their ranks wrote to files after their successors.

**Cause.** A closed connection and a refused redial proved an exit, unless the observer happened to have an idle connection through
the firewall.

**Fix.** Between hosts, an exit needs positive evidence: a FIN since the last handshake, or another incarnation. A running transport
closes connections with a reset, so that its FIN means an exit. Every other refusing node is silent, with the timeout, the witnesses
and the lease. Different nodes may hold the evidence for different replicas, so the proposer now concludes the loss from all requests.
A random campaign with such firewalls then showed the same mistake in a node that waits to join, which now needs the same evidence.

**Cost.** If no node has seen a FIN, an exited node is evicted after the timeout, and a true loss is reported only at
`--unavailable-timeout`. Ring neighbours keep an idle connection, which an exit closes with a FIN. A proxy that turns a reset
into a FIN, or a firewall between the nodes of one host, still looks like an exit.

**Test.** `Failure.*RejectingFirewall*`, `RandomFaults.WaitingNodeTakesNoRefusalForALoss`, `FaultTest.ResetAndRefusalAreNoExit`, and both scripts. The first script is a race.
