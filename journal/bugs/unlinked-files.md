# An unlinked file was restored empty, or once per descriptor

**Findings.** `unlinked_file_filled_through_its_path` and `unlinked_file_opened_twice`, by the testers of contracts and of
restarts, both models.

**Symptom.** After a restart, an unlinked file lacked what another descriptor or another rank had written. The status was 0.

**Cause.** The log assumed that it had all contents of a file that was empty when one descriptor opened it. A checkpoint
restored a separate copy for each open file description.

**Fix.** The record of the call that removes the last name, also by a `rename` onto it, has the file's contents and the state
of all its descriptors. It uses the checkpoint's code, which now restores one file for all of them. A file that another
process of the host has open, with a writer among them, is not saved: the rank is reported as unprotected.

On a shared file system, the same holds in a job on several hosts if the rank can write to the file and another rank could
have opened it, that is, unless the rank has created and removed it within one interval.

The first fix put the contents into one record, so removing a file of over 16 MiB ended the protection. They now precede the
call in records of 16 MiB, up to 1 GiB.

**Cost.** The contents are in the log, even if the program closes the file next. Saving an unlinked file reads the descriptors
of the host's processes, unless the same interval has created it. A private file that fits the rule above unprotects its rank.

**Readers.** A rank that only read such a file got a private copy, although a rank on another host could write to it. Only a
grant can order that write before a read, so a restored copy now serves until the next grant, and a later live use loses the
rank with an error. That also costs a rank which keeps reading an input that was replaced, in a job on several hosts. Refusing
its checkpoints would have cost the ranks that never read the file again, too. A shared mapping of an unlinked file prevents
checkpoints if another process of the host can write to the file, or another host may. That takes one scan of `/proc` per mapping,
and another after each new shared mapping.

The worker never learned whether its job has several hosts, so these rules applied to jobs on one host too. It now does.

**Still open.** A rank that shares an unlinked file is lost with its node.

| Option | Why it is no fix |
|---|---|
| Open `/proc/PID/fd/N` of a surviving rank | It exists only on one host, and the kernel frees the file when the last sharer dies, as with one node's ranks |
| `open_by_handle_at` | It needs `CAP_DAC_READ_SEARCH`, and fails for a freed inode |
| Rebuild the file from the ranks' logs | They have checksums of writes, and no order among ranks. The survivors would keep the old file |
| Keep a hidden name, as NFS does | Jobs without a failure would change: `rmdir` fails, listings show it, and a killed job leaves it behind |

The first option was built later, and not kept. A restore opened the file through another process's link, and `unlinked_file_opened_twice` passed. With both sharers on the failed node, all six
ranks were reported as protected, and the job ended with 1. It would replace a true warning by a false promise, and help only jobs with several nodes on one host.

**Tests.** `OpenFileTest`, `ALargeFileIsRestoredAfterItsRemoval`, `AnUnlinkedFileThatAnotherHostMayHaveOpenIsNotCopied`,
`ACopyOfAnUnlinkedInputIsReadOnlyUntilTheNextGrant`, the two tests `AnUnlinkedMapping...` and
the findings' scripts.
