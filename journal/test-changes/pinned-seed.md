# A pinned seed of the simulator

`OwnerDied.ReportsALaterFailureToTheNextAcquirer` ran seed 205082, for which the history checker had once [miscounted dead owners](README.md#the-simulators-count-of-reported-dead-owners).
A scenario draws a stall rule for each message type, so the new types of `--replication auto` gave the seed another schedule, without any dead owner. It had no
violation, and failed only its assertion of coverage. Another seed would last until the next message type.

`History.AcceptsOneReportOfAFailureThatFollowsTheDecisionOfAGrant` gives the checker that order of events directly. It fails with the checker's old rule, and also
requires that a further report is rejected. `TimedAcquire.SendsABoundedNumberOfProbesWhileALinkStalls` pinned a seed in the same way, and asserted only that some probe was sent.

`LockProbes.AreBoundedWhileALinkStallsWithTheTokenOfAFreeLock` replaces it. It drives three nodes into that state, asserts that the stalled link holds the token, and requires
exactly 64 probes and the later grant. `TimedAcquire.KeepsAllPromisesWithCheckpointsAndStalls` keeps the seed's options, for 20 seeds. No other test pins a seed.

Stops at snapshots had also changed the schedules of all seeds with snapshots. They now have the option `--snapshot-stops` and a sweep of their own.

A model that did not write the change accepts it. No test now runs the protocol through that order of events deterministically.

Another model, which wrote neither, accepts the replacement of seed 61083 from reading. The old test did not assert that its seed still
stalled a link with a token, so it could pass without that case. The new one asserts the state, the exact bound and the grant.
