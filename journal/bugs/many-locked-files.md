# Many locked files make a restart or a resume unverified

Findings: `many_locked_files_make_restart_unverified` and `many_locked_files_make_resume_unverified`, by the tester of
stress and limits (a model).

- **Symptom.** Each rank writes its own files under `flock`. After 12,500 files per node a crash, and after 128 per rank
  a resume, ends with 1 and a message about a common directory that the job lacks.
- **Cause.** The keys of locks are never removed. They overflow the node's `PathUseTable` or the bound of
  `summarize_path_uses`, which then record `kAnyPathKey`. `record_restored_lock` always inserts a write of that key.
- **Fix.** A lock is free only from its holder's failure to the restore, and the holder reports that with its next arrival at a barrier. So an access
  can conflict only for a few barriers, and then it expires in the node, the rank's record, the barrier's tree and the snapshot's summary. A restored lock stays for good,
  because another rank's access may be lost with its node and be repeated later. The uses pass through a queue that the node empties, and a rank waits while it is full, so locks need no wildcard.
  A summary has one only for a lock that was restored within the last barriers, which no arrival may have carried yet.
- **A regression of that fix** (`expired_lock_conflict_ends_with_success`, from its tester, a model). A conflict was never stored: each epoch derived it again from the uses. Once the access had expired,
  a new epoch forgot the conflict, and a wrong result had status 0. The barrier's release now carries the mark to the rank's record.
- **Open.** The summary's wildcard makes a resume unverified if its snapshot follows a restart within six barriers, and another rank has locked over 64 files in them (`own_locks_near_restart_make_resume_unverified`).
  Exact keys have no bound in the manifest, and a node does not know whether another one has a restored lock. Coarser keys do not help: 140 files fill nearly all of 256 buckets.
  Dropping the wildcard once an arrival has carried the write would hide an access that is reported later. The exact keys would fit into the rank's list of files, which the resume does not read yet. All of this is from reading.
- **Tried, and not kept.** `summarize_path_uses` kept all accesses exactly. The open finding then passed. With 2,000 locked files per step, the manifest grew from 3,388 to 3,267,609 bytes,
  about 230 for each file of the last seven barriers. At that rate about 290,000 files exceed `kMaxManifestSize`, so the job with 384,000 below could get an unreadable or failed snapshot (computed).
  A higher bound would only move the threshold.
- **Rejected.** A larger table. The root of the tree would hold every lock of the job, and get all of them again in each epoch.
- **Cost.** A rank that takes a file lock in each step adds one log entry per step, and its keys to the barrier's arrival. A job without barriers keeps its keys.
- **Measured.** One run each on a busy machine: 12 ranks wrote 38,400 locked files and 60 steps in 5 s, and 384,000 in 26 s. Both jobs then survived a crash with status 0.
- **Tests.** The findings, and the cases on locks in `tests/protocol/path_use_tests.cpp`. The simulator has no file locks.
