# A failure ended a drain whose command had been interrupted

**Found by** the tester of membership and the operator's tools, a model. The manual promised that it begins again.

**Cause.** A withdrawal lasts for one epoch, and only the command's polling repeated the request.

**Fix.** A node that finds itself in a running drain keeps that request, as it keeps that of `--drain-signal`, until it is complete or refused.

**Test.** `interrupted_drain_is_forgotten`. **Cost.** None.
