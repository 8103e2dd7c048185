# Snapshots with process images and an undo journal

**Problem.** A plain program wrote snapshots that `--resume` then refused. Hand-written resume code for SFINCS was 3 mm wrong at first, and
lost its earlier maps. A prototype showed that images alone are not enough: without a rollback of the files, the resumed job ended with status 3 or,
worse, with status 0 and wrong files.

| Question | Options | Choice |
|---|---|---|
| Which image | The selected checkpoint with its log needs no work of the rank, but has its view of shared memory, and replays up to 45 s. A checkpoint inside the barrier is 11 MB for a small program, 69 MB with NetCDF | The second, and the first for a rank that cannot take it |
| The order of records | The prototype used the wall clock, which skew breaks. Lamport time orders only what Tidemark synchronizes, and not two ranks that `pwrite` to one file or open it with `O_TRUNC` | Dense numbers per barrier, taken with `link` between the observation and the change |
| Outputs inside a split barrier | The prototype labelled them with the arrival. One rank's append after its arrival can then precede another's append before its own, and the truncation loses the second. Found by reading | Such a change waits for the release. After 5 s, or once the node is stopping, it is recorded before the barrier and spoils only the snapshot of that one. My first version marked all earlier ones too, so any `SIGTERM` handler that wrote a file made the resume unverified |
| Records per write | The prototype wrote one file with one `fsync` for each call | Each process remembers the sizes, ranges and names that have a record, until its node's generation counter changes |
| A removed file | A copy costs its size, and changes the inode by which an image finds an open file. A link makes the call log believe that an open file has another name, which ends the rank's protection | A link, but a copy if the rank has the file open or the link fails |
| Operations without records | A list of dangerous calls would be open-ended | Every `disable_replay` marks the journal. The exceptions, which change no file, call `stop_log` |
| Is the old job dead | A heartbeat costs seconds at every resume, and misses a suspended job | Each node holds a shared OFD lock, and the rollback needs it alone. [Ownership records](directory-ownership.md) were added later |
| An outdated journal | After a rollback to an older generation, a repaired newer image would meet older files. A copied directory lacks the records of a job that went on | One `.generation` file per snapshot, removed before a rollback below it. The manifest has its inode |
| Trial restores | A trial before the rollback cannot find an open file that the job has renamed later | It opens the files only if no record restores a path and the image has no log. A later failure ends the job, and the rollback has kept everything |
| Upgrades | Freezing the channel, the shared-memory layout and the image format would block their development | The manifest has a checksum of the installation, which is stored beside it (17 MB). Images start through the trial program, because the job's executable may load a newer library |
| The second copy on local disks | Sending the frozen pages to a peer would hold their copy-on-write memory for the time of the link | After the inventories have shown the disks to differ, the next node pulls the finished file in chunks of 2 MiB, verifies it, and stores it under the same name. The resume and the cleanup are unchanged |
| The stop's reply | The job's temporary directory may vanish before the command reads a reply | The command looks for a new manifest with `stopped` |

**What independent tests found.** Each of these passed my own tests first.

| Case | Result | Fix |
|---|---|---|
| The fallback of a `TDM_RESTARTABLE` program | 80 lines of 60, status 0 | It needs images, or `--restart phases` |
| A new job in a directory whose manifests were removed | The old job's records were applied, status 0 | The first coordinator empties the journal |
| A user truncates or replaces an output after a crash | Zeros, status 0 | The rollback compares inodes, and tracks the ranges that no record fills |
| That comparison, after an interrupted rollback | It took its own copy for a replacement, and deleted the records | `.recreated` entries. A record that is not applied moves to the backup |
| A common path changes before the stop | The next host's copy was read, status 0 | One flag in the manifest, which conflicts with every use |
| Only snapshots without images | The start in `main` truncated the outputs before `tdm_init_worker` refused | The node refuses |
| A resume from a copy | It rolled back the original job's files | Refused |

With images of 69 MB for 6 ranks and `--snapshot-interval 0.3`, a job of 10 ms steps fell to about 10 steps per second on a busy disk: the `fsync` of
a record waits behind the images. That is one run, and no other cost of the journal was measured.

**Not done.** [Images on node-local disks](images-on-local-disks.md) came later. A host's own disk is identified by its boot
ID, so a workstation that has rebooted is refused. `tidemark node` leaves the fallback to its script. The cost of the records on NFS or Lustre is unmeasured.
