# Address space on demand

## Problem

A worker reserved over 6 TiB: two views of its pages, three of the node's, the twins and the staging arena.
A job with 4 KiB of shared memory failed with `ulimit -v`, `-d` or `-f` at 64 GiB, and under valgrind.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Derive the size from the limits at the start | It takes most of `ulimit -v` from the program, and valgrind sets no limit |
| Grow each view in place, at a fixed address | Six more ranges that can collide, and each as large as all regions |
| **Map chunks of 64 MiB at their first use** | One more load per lookup. Only the application's view must be contiguous, and it grows with the regions |

The node's file holds one chunk of each area in turn, so it grows at its end. `fallocate` extends the files,
because two processes that call `ftruncate` could shrink one. A job with 72 MiB now runs with `ulimit -v` at
2.3 GB, or `-d` or `-f` at 1 GB.

## Valgrind

- With its default precision, `tidemark-bench` crashed with `SIGSEGV`, although a simpler program passed.
  Nodes now ask for exact registers at memory accesses, and the checksum equals the serial one.
- Memcheck reported every page fault as an invalid access. It does not once the range has been accessible,
  so the view is mapped readable and then protected.
