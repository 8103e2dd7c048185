# The loss of most hosts prevented the fallback

Finding: `majority_loss_prevents_fallback`. Found by the tester of the operator's tools (a model).

**Symptom.** After the crash of three of five hosts, the job ended with 1 despite its snapshot.

**Cause.** A minority reports that it cannot reach most nodes, and the launcher looked only for a lost shard.

**Fix.** It falls back then too, if the snapshot has images in a shared directory. The launcher cannot tell a crash from a partition, and only that journal's lock excludes a majority
that continues.

**Cost.** If one does continue, the launcher ends with 1 only after `--start-timeout`.

**Test.** The script.
