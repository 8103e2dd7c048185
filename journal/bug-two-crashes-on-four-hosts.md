# Three replicas on four hosts outlast their store

Finding: `k18_three_replicas_two_crashes`. Found by the tester of the known issues, a model. **Open.**

**Symptom.** Two crashes at once end the job, although both nodes return.

**Cause.** The store has three voters, and a member never restarts from its files.

**Tried, and undone.** Commit 2962b3e gave such a job four voters. Their quorums overlap in two members, so one could restart empty,
and the script passed. But two of four are no majority, so the job also waited for the three pairs that include the fourth host, which
three voters survive. A model that tested the fix found that (`fourth_voter_stalls_double_crash`, now the regression test). Hosts
usually stay away under `tidemark run`, so the new bug was the worse one.

**Not tried.** Three voters that restart from synced files, or a new store from the newest record once every host answers.
