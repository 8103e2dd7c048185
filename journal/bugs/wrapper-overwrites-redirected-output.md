# A wrapper overwrote the program's redirected output after a restart

Finding: `wrapper_overwrites_redirected_output`. The tester of the operator's tools, a model, found it.

**Symptom.** Under `exec >output; ./program; echo finished`, the last line replaced the first results, with status 0.

**Cause.** The restore opened the file by its path, so the wrapper's offset stayed where the program had started.

**Fix.** If a standard descriptor is restored to the file and flags that the new wrapper has given it, it gets the wrapper's open
file description.

**Test.** The finding's script.
