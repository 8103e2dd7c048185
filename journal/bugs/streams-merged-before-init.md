# A restart separated the streams that the setup had merged

Finding: `streams_merged_before_init_repeat_output`. The tester of the clients, a model, found it.

**Symptom.** After `dup2(1, 2)` before `tdm_init_worker`, a restart repeated lines and sent some to the standard error.

**Cause.** Descriptor N at the initialization counted as the stream N that the process had inherited.

**Fix.** The library compares both pipes with those at its constructor, and a restored process repeats the duplication.

**Test.** The finding's script.
