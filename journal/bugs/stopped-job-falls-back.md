# The launcher resumed a stopped job when an evicted node returned

Finding: `stopped_job_falls_back_and_continues`, by the tester of the recorded histories (a model).

- **Symptom.** A host was cut off and evicted, and `tidemark snapshot --stop` succeeded. The launcher then waited for that node, and when it returned, resumed the job instead of exiting with 75.
- **Cause.** The evicted node had not learned of the stop, and reported the copies of the exited nodes as lost. The launcher ignored such a report only after a success.
- **Fix.** A stop ends the job as a success does, and excludes the fallback.
- **Still open,** with no fix tried: the same after a rank's error, `failed_job_falls_back_and_continues`. The launcher cannot yet tell the members' result from that of the evicted node.
- **Test.** The finding.
