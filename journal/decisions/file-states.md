# Checking the files and the undo journal at a resume

**Problem.** A resume exited with 0 and wrong files if another program had edited a file in place, unless a rank had it open at a stop. So it did
if the newest undo records were deleted. Both were known, and the tests of `changed_files_test.py` reproduce them.

| Option for the files | Result |
|---|---|
| Sizes and modification times | After a crash, nobody knows the time of the job's own last write. A note after each write has a window, and a lease needs comparable clocks |
| The rank hashes a file before its first change after a snapshot | Simple, but each writer of a shared file reads all of it, on the critical path and after every snapshot |
| Each write updates an additive hash | A subprocess or a second thread before the snapshot would make it wrong, and an overwrite needs a read |
| The coordinator holds the ranks until it has read the files | Every snapshot stalls the job |
| **The coordinator reads the files while the job goes on, and overlays the undo records** | Chosen. A change follows its record, so what was read before a listing of the journal is unchanged or has a record. An error in this view can only make a resume unverified, because the real rollback is compared with it |

A chunk of 4 MiB keeps its earlier checksum if the file's change time is the same, or if the file's records miss that chunk. A growing output
therefore costs its new bytes. An input of over 64 MiB has only its size and change time, because a job may read a small part of a large one.
I first compared its modification time, which `cp -p` and `touch -r` preserve. The change time also refuses an equal copy; checksums of a large archive would delay a stop at the time limit.
The setup's inputs are listed like later ones. Most are never read again, but a check at their second opening would need a second list in each image.
A file that precedes the job and that it first changes after the snapshot is in no list. The rank hashes it once, in its first record.

The ranks' lists of paths go through the journal. A report to the node was my first plan, but a rank that restarts during a snapshot would have none.

| Option for the records | Result |
|---|---|
| A count of hard links | ext4 allows 65,000 |
| One file per rank with all numbers | It cannot be pruned while the rank appends |
| **Each record names its rank's previous one, and one file has each rank's last** | Chosen. It costs a third `fsync` per record. The rollback moves a head back before it removes the record, so it can be interrupted |

No time was measured.
