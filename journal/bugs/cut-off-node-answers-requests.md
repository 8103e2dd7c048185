# A cut-off node answered `tidemark snapshot` and `status`

Finding: `cut_off_node_answers_requests`. Found by the tester of the operator's tools, a model.

**Symptom.** The command printed an earlier snapshot, and exited with 0.

**Cause.** An evicted node that kept the shared file system accepted requests, and supplied an old barrier count as the baseline.

**Fix.** A node with an outage leaves requests to the others for 1 s. `tidemark snapshot` also repeats its first query and its
request until more than half of the members have answered, so its result does not depend on that delay.

**Cost.** During an outage of all polling nodes, a request takes 1 s longer.

**Test.** The script.
