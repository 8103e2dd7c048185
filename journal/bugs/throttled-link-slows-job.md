# A machine with a throttled link slowed the job and stayed in it

Finding: `throttled_link_slows_job`, first seen in a run on real machines.

- **Symptom.** A link of 10 Mbit/s made all steps up to seven times longer, without a message.
- **Cause.** The failure detector noticed only silence and pauses.
- **Fix.** Such a node withdraws if its ranks can move within five minutes, and otherwise warns. [throttled-links.md](../decisions/throttled-links.md) has the design.
- **Tests.** The finding, and the `Throttling` tests of the membership model.
