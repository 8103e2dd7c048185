# The restore started in the wrong program, or at another point than the first start

Findings: `helper_program_restores_checkpoint`, `python_chdir_before_worker_links_outputs`. The tester of the language
bindings, a model, found them.

**Symptoms.** After a crash, `python3 solver.py && python3 summarize.py` ended with `SIGSEGV`. A Python rank that changed
its directory before `Worker()` left hard links to its outputs in the launch directory.

**Cause.** Every process of the wrapper that loaded libtidemark restored the checkpoint. Python loaded the library at
`Worker()` in the first process, but at the import in a restarted one, so the two described different working directories.

**Fix.** An image has a hash of the executable's name, the Python script's name and the number of arguments. The
constructor restores only a program with that hash, and only while no process has taken the channel. If the wrapper now
starts the program differently, `tdm_init_worker` restores it. In a job, Python always loads the library at the import.

**Remaining.** If a wrapper first runs the same program with as many arguments, and without initializing, that run is
restored. The second then fails in `tdm_init_worker`.

**Cost.** A program that only `tdm_init_worker` recognizes repeats its code before that call.

**Tests.** The scripts of both findings, and `tests/restart/jobs/wrapper_test.py`.
