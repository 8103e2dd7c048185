# `resumed_copy_kills_ranks_of_running_job` passed without reaching its bug

A resumed copy is now refused while the original uses its `$TMPDIR` on the same host, which precedes the kill that the script looks for. The second job therefore gets a private
mount at `TMPDIR`, as some schedulers give each job. It runs until it has made 20 steps instead of for 15 s, and the script requires that it has run. The assertions are the same,
and 98936ca6 still fails them.
