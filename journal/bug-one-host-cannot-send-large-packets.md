# A host that cannot send large packets is not evicted

Finding: `one_host_cannot_send_large_packets`, by the tester of the operator's tools (a model). It is open, and its FINDING.md has the
symptom and the cause. No fix was attempted.
