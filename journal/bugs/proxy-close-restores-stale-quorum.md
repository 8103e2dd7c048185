# A proxy's closed connections restored the quorum from a stale member

Finding: `proxy_close_restores_stale_quorum`. Found by the tester of the store's fixes, a model. A regression of
[the restoration of a lost quorum](two-crashes-on-four-hosts.md).

**Symptom.** Two of four hosts continued behind a partition, crashed and returned. A TCP proxy in front of the third voter had restarted
meanwhile. The job printed step 110 after step 150.

**Cause.** `ExitMonitor` took the proxy's FIN for the exit of nodes that had adopted no later configuration.

**Fix.** The authenticated request that opens the connection names the sender's port. A FIN counts only if that is the peer's port.

**Limit.** A proxy that keeps the source port would still fake the proof.

**Cost.** Behind a proxy, or a NAT that changes ports, the loss of two of three voters is final, as it was before.

**Test.** The script.

`transparent_proxy_restores_stale_quorum`, by the auditor of the known issues, a model, showed that case. [An authenticated message](../decisions/ambiguous-input.md) has since replaced the FIN.
