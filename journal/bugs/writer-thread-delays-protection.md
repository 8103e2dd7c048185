# A rank stayed unprotected after its writer thread had ended

Found by the tester of the clients, a model.

**Symptom.** A second thread wrote a file during a commit. A crash 200 barriers after the thread's end lost the rank.

**Cause.** The write made that commit's checkpoint fail. Only a child process kept the retry at the next commit, so the rank waited for
its node's timer, whose delay each earlier output had doubled.

**Fix.** The rank also retries at the first commit after another thread's output has ended.

**Test.** `writer_thread_delays_protection`.
