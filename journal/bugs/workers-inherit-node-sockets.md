# Workers inherited their node's etcd sockets

**Found by** the tester of OpenMP regions and automatic restart, a model. After one Python subprocess, a rank stayed unprotected with "descriptor 34 (socket) cannot be restored".

**Cause.** libcurl creates sockets without `FD_CLOEXEC`, and a child got every such descriptor. Python's child of `vfork` then closed each, which the shared log state counted as a use by the rank.

**Fix.** A child inherits only the descriptors that the command had at its start, such as a user's `3<file`, and those that are named for it. They are identified by number, device and inode.
Setting the flag in libcurl's callbacks would have missed its wakeup sockets, and raced with other threads. A `close` in a child process no longer marks a descriptor as used.

**Tests.** `node_sockets_unprotect_rank`, `Subprocess.ChildInheritsNoDescriptorThatALibraryHasOpened`.

**Cost.** One `fcntl` per open descriptor at each start of a process; not measured.
