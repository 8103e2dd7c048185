# Descriptors from 900 were lost in a restart

**Finding.** `descriptors_from_900_are_not_restored`, by the tester of the clients, a model. Its script was lost, so the test
was written from the name.

**Symptom.** A rank with 950 open files was shown as protected. After a restart, its writes to the last ones failed or
reached the library's descriptors.

**Cause.** Such a descriptor ended the protection, as documented, but the next checkpoint took it for the library's and
restored the protection. The filter passes its calls, so its reads were no events for replication by replay either.

**Fix.** The library remembers the identity of each such descriptor, also from before `tdm_init_worker` and from other
threads, and refuses checkpoints while one is open.

**Cost.** Such a rank is unprotected until it closes them. Restoring them would need a filter that tells the library's
descriptors by other means than their numbers.

**Second fix.** A pipe, socket or memory file from before `tdm_init_worker` was taken for the channel to the node (from reading, by a model).
Only the channel's own numbers are exempt now. `high_pipe_from_setup_is_lost` shows it.

**Third fix.** The first one had left a rank under `exec 950</dev/null` unprotected. An inherited `/dev/null`, or an empty file that is open as by `>`,
is exempt now, because the repeated wrapper passes it again. `wrapper_passes_high_descriptor` shows it.

**Test.** The finding's script.

**Compared with the manual of 0.2.0.** Both scripts pass with an unprotected rank, which they do not kill, and stay fixed. The
reasons for that included "An open socket or pipe" and "a descriptor from 900".
