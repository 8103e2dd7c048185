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
- **The trial restore still skips its file checks** if the rollback restores a path. It would need the plan's paths in the restored process.

## No hard links

A link in the journal kept a removed file's inode alive. Other NFS clients went on reading it through their cached names, and a rank that had it open saved a path instead of its contents.
A copy costs one read and one write of the file per snapshot. The rollback links a restored name to another one of the same inode if the job has used that.
