# A program reported success before its exit handlers had run

Finding: `kill_in_exit_handler_under_wrapper`. The tester of the clients, a model, found it.

**Symptom.** Under `./solver; date`, a kill during a static destructor left 10 of 100 records, with status 0.

**Cause.** The program tells its node how it ends, because a wrapper may hide that. The notice came from a handler that
`tdm_init_worker` registered, so it preceded all earlier handlers, the destructors of libraries and the flush of stdio.

**Fix.** A failure is still reported at once. For status 0, a destructor of libtidemark registers the handler, which
therefore runs after all libraries' destructors. It flushes stdio and then reports. `quick_exit` reports from a handler
that the library's constructor has registered.

**Cost.** None.

**Test.** The finding's script.
