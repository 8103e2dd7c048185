# Two ranks' copies of one local output were partial

**Found by** the tester of sizes and host files (a model), in the new [copies](../decisions/copies-of-local-outputs.md). Two ranks wrote one line each to a file on their host's disk. After that host's loss,
each created a file with only its own line on another host, and the job ended with 0.

**Cause.** A replay repeats only the rank's own calls in its copy, and conflicts were checked only among the ranks of the last node.

**Fix.** After its replay, a rank enters each path that it carries in the table of path uses, as an access and a write. The job's existing check then finds a path that two ranks carry.
The message has the name only in a common directory, because workers report hashes.

**Cost.** Ranks that carry equal files of one name are unverified too, as before the copies. A job without a host change pays nothing.

**Open, from reading.** The check misses a second writer that does not carry the file, as when only one rank moves, and a host that fails in the last barrier. Recording each output on its first host would cover the former,
but would fill the table and send a message for each new file. That was not built.

**Test.** `copies_of_shared_local_output_are_partial`.
