# A wrapper that mounted FUSE and wrote there hung

Finding: `traced_fuse_server_deadlocks`, by the tester of files (a model).

- **Cause.** The tracer resolved a path in the mount, and so waited for the server, which it had stopped as a tracee.
- **Fix.** A FUSE mount ends the trace of a command, as the set-user-ID `fusermount` already did for other users than root. Any mount already ended that of a subprocess.
- **Rejected by reading.** Detaching only the caller of `mount`, which may be a child of the server.
- **Cost.** Such a wrapper's outputs on its host's own disk are unknown, which the preconditions state.
