# Copies of local outputs

## Problem

The [check of local outputs](../bugs/closed-local-output.md) ended a silent loss, but weakened a promise. A job with outputs in a common directory had ended with 0 after a node's crash,
and now ended with 1. The file was still lost with its host. The trace of subprocesses and wrappers would have extended that to more jobs.

## Options

| Option | Outcome |
|---|---|
| Accept an output if its host is still alive | Not built. After a node's kill, nothing runs on that host that could say so. Moves and drains are refused for such a rank anyway |
| Take a commit checkpoint after each output | Not built. A failure before that commit would still lose the file, and each step with an output would pay for it |
| Create the files directly after the replay | Rejected. A rank of the new host could read or replace one of the same name for the rest of the job |
| Stream outputs to the backup's disk | Not built, for lack of time. It would lift the limit: `large_local_output_is_lost` |
| **A copy in the rank's memory, and the files at its exit** | Chosen |

A checkpoint reads the outputs that have changed (`output_copy.h`). A replay on another host has the bytes of each write anyway, so it repeats opens, writes, truncations and renames in the copies
(`replayed_outputs.h`). Any other change goes through the old code, which discards the copy, so an unknown call costs status 1 and never gives a stale file. The rename uses the absolute paths of its record.
That also ends a false report after a rename relative to a directory that the new host lacks.

The file is created with `O_EXCL`, and an existing one must be equal. The rank first enters the path in its node's table, so a rank of that node that writes it later is unverified. A rank of a second
node on that host is not.

## Cost

Only a rank with local outputs in a job with several addresses pays: up to 32 MiB of memory and of each full checkpoint, and one `open` and `fstat` for each output in each checkpoint. That was not timed.
If the earlier host has survived, the file then exists on both.
