# A barrier's updates exceed the memory limit

Finding: `barrier_updates_exceed_memory_limit`, by the sixth tester of the core (a model), from reading the publisher.

- **Symptom.** Rank 0 rewrites 12 MiB twice per step, and 40 nodes read them. Its node used 443 to 495 MiB of a limit of 300 at
  2 Gbit/s (3 runs), 349 MiB without a rate limit, and 66 MiB with two readers. `doctor` says that the grid fits.
- **Cause.** Two diffs of a page exceed `max_logged_page_size`, so the barrier sends it whole. `Publisher::send_updates` encodes it
  again for each subscriber, and queues all messages at once.
- **Test.** The script, in the state `open`.
