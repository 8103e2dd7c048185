# The setup before tdm_init_worker was repeated silently

Finding: `kill_during_setup_before_init`. The tester of the clients, a model, found it. It is still open.

**Symptom.** A node failed while its rank prepared its input. The banner and an appended line appeared twice, without a
message.

**Cause.** Nothing is logged before `tdm_init_worker`, so such a rank starts afresh.

**Change.** The job now says that the rank starts again without a checkpoint, and may repeat its output. That is no fix.
Standard output alone could be matched by offset, but an append needs a log from the start of the process, which does not
yet know its node then. That was not attempted.

**Test.** The finding's script checks the message.
