# A rank that started again in main ran an edited Python module

Finding: `module_edited_before_restart_in_main`. The tester of the leads, a model, found it.

**Symptom.** A module was edited for the next job. After a crash one rank ran the new code, and the job mixed both
versions, with status 0.

**Cause.** The hashes of a restartable rank's code covered only libraries and the arguments that end in `.py`.

**Fix.** `Worker()` passes the files of all imported modules to the library, which hashes them too. That includes a script
without the suffix, and `python -m`.

**Remaining.** Modules and libraries that are loaded after the initialization are not compared.

**Cost.** A restartable Python rank reads its modules once, and its replicas store a path and a hash for each.

**Test.** The finding's script.
