# Process images on the hosts' own disks

**Problem.** A snapshot on node-local disks had only the shared memory, so a program without restart code could not use machines without a shared file system.
Copying the images like the parts is simple. The undo journal is not: the disk that is lost may have had the only records of a change.

| Option for the journal | Result |
|---|---|
| Send each record to a second disk | Records of several hosts still have no common order, since `link` in one directory provides that. Each record would wait for a round trip |
| Every resume after a crash is unverified | Closed, but useless for the case that matters: a power loss and a dead disk |
| Exact if the host has no shared file system | It misses subprocesses and sockets, and a mounted home directory would make every such resume unverified |
| `DIR/undo` as a link to a shared file system | The nodes prune it by their own manifests, which differ. Whoever has that file system can put DIR there |
| **One journal per disk. A rank's first change of a file, or first mark, after a snapshot waits until all members have a mark with its disk's ID** | Chosen. The resume is exact if each such disk is present, and at most one has changed shared files |

- **A host's own files need a mark too.** I first assumed that they are lost with their records. They can be on another disk of that host, where a resume would
  repeat the appends. For the same reason the manifest has the states of all files.
- **The request is a file.** A mark may come from a signal handler or from any thread, which cannot use the channel. The node polls every 100 ms.
- **`SIGTERM`.** The other nodes may exit before a handler writes. Ending that handler would break programs that save their state in it. Each node instead notes
  the termination on its own disk, which makes a resume without one of the disks unverified.
- **Two absent disks** are unverified even if all parts remain, because both copies of a mark could be on them.
- **No trial restore.** The coordinator would need every image, 70 MB for each rank with NetCDF. The checksums of all images still precede any rollback.
- **A node fetches an image when it starts that rank,** so no plan has to know where the ranks will run after a failure.

## Hosts that had left the job

Such a host lacks the later marks, and cannot tell its own failure from a power loss. Three hosts failed in turn, the job continued on two spares and appended to a new file, and
a resume on the three repeated the appends with status 0. It needed no lost disk, unlike the case that I had listed.

| Option | Verdict |
|---|---|
| A change waits for its mark on two disks of the snapshot | It waits forever once they have left, and the next snapshot needs a barrier after that change |
| A new snapshot after each departure | The hosts that have left still have the old one |
| A resume needs all but one host of the host list | A resumed job has another list, and a new machine can take a lost one's name |
| Each disk lists the disks of all members | One absent disk can still have carried the job alone, and the list needs a round of messages in each epoch |
| **Each node records its epoch, and the replicas of its shards, before it enters that epoch** | Chosen. If all replicas of one shard are present and none has a later epoch, no later epoch has run a rank |

- **The last epoch does not suffice.** Hosts can leave, miss marks and return. One of those replicas must be an incarnation that was a member at the snapshot.
- **Two hosts.** Either could have continued with a new machine, so a crash and a lost disk are now unverified. A stop is recorded, and stays exact.
- **A resumed job** writes its records in two rounds. With one, a power loss between two members' writes would make that snapshot unverified forever.
- **Two jobs with no common disk** cannot see each other. Each verified resume has all but one disk of the snapshot, so that needs a snapshot of two hosts.

No time was measured.
