# The launcher exited with 0 without one host's last output

A developer, a model, found it by reading, while fixing [the undelivered output](undelivered-output.md).

**Symptom.** One ssh connection was cut off while its node kept running. The job finished, that node's last output was only in its
log, and the status was 0.

**Cause.** The launcher noticed a gap only when a later piece of the same stream arrived.

**Fix.** A rank's exit sends an end marker on both streams, and waits for their acknowledgement. A job succeeds only after every
rank's exit, so a missing marker means missing output. The launcher then names the ranks, and exits with 1. Under
`--restart phases` the output now travels as acknowledged streams too.

**Cost.** A rank's exit waits for one round trip to the launcher also if it has printed nothing. The status is 1 also if the
unreachable host had no further output.

**Test.** `OutputDelivery.OutputOfAHostWhoseConnectionAloneIsCutOffIsReportedAsMissing`.
