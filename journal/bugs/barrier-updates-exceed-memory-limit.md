# A barrier's updates, and replies to fetches, exceeded the memory limit

Findings: `barrier_updates_exceed_memory_limit` and `fetch_replies_exceed_memory_limit`, by the sixth tester of the core (a model), from reading the publisher.

- **Symptom.** Rank 0 rewrites 12 MiB twice per step, and 40 nodes read them. Its node used 443 to 495 MiB of a limit of 300 at
  2 Gbit/s (3 runs), 349 MiB without a rate limit, and 66 MiB with two readers. `doctor` says that the grid fits.
  When 110 nodes fetched the same 8 MiB, their home used 207 to 329 MiB of 200.
- **Cause.** Two diffs of a page exceed `max_logged_page_size`, so the barrier sends it whole. `Publisher::send_updates` encodes it
  again for each subscriber, and queues all messages at once.
  So it does with the replies to fetches.
- **Fix.** `SharedImages` compares each encoded image with a queued one of the same pages, and refers to that if they are equal.
  The peaks fell to 84 and 71 MiB (one run each).
- **Open.** There is still no window across readers, so those that need different parts of a block get one copy each (from reading).
- **Tests.** The scripts, and `protocol.SharedImages.*`.
