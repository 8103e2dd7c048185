# Another host's scratch file stood in for a rank's own

**Finding.** `written_local_file_taken_for_input`, by the tester of the clients, a model.

**Symptom.** A rank wrote a file on its host's disk, and opened it for reading. On another host it read that host's file of the same
path and size, and printed another rank's value with status 0.

**Cause.** Every read-only descriptor counted as an input, of which each host has a copy.

**Fix.** Only a file that has not changed since the program's start does. Any other loses the rank at its next use, as
the manual states for written files. The library waits at its start until the file systems' coarse clock has passed that moment, so
that a wrapper's copy counts as earlier and the program's own write as later.

The same held for a closed file that the rank opened again. The log now has the host of each local file that the initial thread
writes, through renames and removals. Opening such a path for reading on another host loses the rank, unless it has truncated or
replaced the file there. `stat` is not refused, because caches and logs on local disks would then end jobs that do not need them.

At first an `open` with `O_RDWR` was refused too, which HDF5 makes before it replaces a file. A tester of that fix, a model, showed this in
`recreated_local_file_loses_rank`. Such a descriptor now fails at its first read. If the file is absent, the next output must replace it.

**Cost.** About eight system calls per written local file and checkpoint. Up to two timer ticks at each start. A program that copies its inputs to local disks itself, and keeps them open, no longer
continues on another host.

**Left open, until bug-local-changes-not-tracked.md.** `stat`, and files from the setup or another thread; `closed_local_file_on_other_host` shows all three. No fix was tried. Refusing
the setup's files by their paths would lose the correct jobs whose setup copies the same input to each host, so a fix must compare contents.

**Tests.** The findings' scripts, and `AnotherHostRefusesALocalOutputFileButReadsALocalInput`.

**Compared with the manual of 0.2.0.** The script passes with a lost rank, and stays fixed, like
`failed_directory_rename_moves_local_files`: "Those on a machine's own disk are lost with it, and so is a rank that has one open".
That covers only the files that the rank writes. For other inputs, "The new machine must reach them by the same paths" sufficed,
so their loss was a regression, which the reviewer of changed tests (a model) showed in `equal_local_input_loses_rank`.

That finding is open again: a comparison by hash fixed it, and [was undone](changed-local-input.md).
