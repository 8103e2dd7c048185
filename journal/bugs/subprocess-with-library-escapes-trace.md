# A subprocess that loads the library leaves the trace (open)

Finding: `subprocess_with_library_escapes_trace`, by the tester of files (a model).

**Cause.** The child takes itself for a rank, and detaches from its parent's tracer in order to ask the command's tracer for the wrappers' changes.

No fix was built. These were rejected by reading:

| Change | Why not |
|---|---|
| The parent's tracer ignores the request | The parent may be a driver, whose child becomes the rank. That child would miss the wrappers' outputs |
| The child attaches itself again | A child that becomes the rank would have traced threads, and `tdm_init_worker` detaches only one |
| The parent's outputs count as unknown | Each exact job with a `spawn` pool would be unverified after a host's loss |

The second, with a request that detaches a whole process, seems the best.
