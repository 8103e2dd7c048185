# The rollback proves that what it discards is the job's

**Problem.** Testers showed that a resume removed another job's results, truncated its lines and rolled back another run at the same path, all with status 0.
An undo record said what a path had been, but nothing said who had made it what it was now.

## Options

| Option | Why not, or why |
|---|---|
| Compare timestamps | `touch` must stay harmless, and the clocks of hosts and servers differ |
| Count the appended bytes | It misses edits, new files and other directories |
| Store the identity of each created file | NFS and FUSE report no birth time and reuse inode numbers at once, and another program can append to the job's file |
| **An intent with a checksum before each write, and a plan before the first change** | One rule for all of these: a file is the job's if its bytes are |

## What differs from the first design

- **No order within a write's overlaps was too weak.** The design accepted any write that a truncation overlaps. After `open(O_TRUNC)` and a shorter output, an older write would then
  have proved another program's append. The plan orders the writes of one process, and those of different processes by their barriers.
- **A kept directory is hidden.** The design let the first `mkdir` return 0, and made the job unverified unless it recreated each file. `if absent: mkdir, write header` would never have reached
  that `mkdir`. The ranks now get `ENOENT` for it and all below it until one of them creates it. Listings of its parent omit it.
- **An append needs no lock for its intent.** The intent has a lower bound of the offset, and the result has the offset. The plan searches the unproved bytes for an append without a result.
- **Results are deferred** to the next intent or arrival, so a write costs one more write to the journal and not two.
- **The rollback's own intents outlast it**, one barrier earlier. A later rollback to the previous generation discards the copies that this one has made.
- **Node-local journals without a common order roll back one after another.** In parallel, each plan was outdated by the other disks' changes, and the check of that ended the job.
- **A missing or replaced file stays unverified** and is not refused, because nothing else can be damaged. A refusal names the mark by which the user accepts an unverified job.
- **The trial restore omits the files at or below the paths that the rollback restores.** It [first omitted all](../bugs/trial-restore-skips-files.md).

## No hard links

A link in the journal kept a removed file's inode alive. Other NFS clients went on reading it through their cached names, and a rank that had it open saved a path instead of its contents.
A copy costs one read and one write of the file per snapshot. The rollback links a restored name to another one of the same inode if the job has used that.

## Cost

One rank after a snapshot, on a virtual machine with ext4, with the versions run alternately three times each. Other builds and tests kept its load average between 50 and 150, so only large differences mean anything.

| | 98936ca6 | With the plan |
|---|---|---|
| 2,000 writes of 4 KiB, with a synced intent each | 0.27, 0.70, 0.48 s | 1.60, 2.08, 1.85 s |
| The same once a host-local file needed no synced intent, at a higher load | 0.89, 0.77, 1.01 s | 0.77, 0.58, 0.84 s |
| Replacing a file of 256 MiB by a rename | 0.02, 0.03, 0.04 s | 1.38, 1.39, 1.08 s |
| Creating 300 small files | 1.56, 2.01, 2.09 s | 2.39, 2.89, 2.30 s |
| The whole resume after all of these | 1.3, 2.0, 2.1 s | 2.9, 4.5, 2.5 s |

A shared file still needs the synced intent of the first row, which took about 0.7 ms on this disk. On FUSE the load hid the difference: the small writes took 17 to 31 s before and 12 to 24 s after, and one run of the new version exceeded the harness's 90 s.
