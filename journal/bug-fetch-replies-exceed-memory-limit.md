# Replies to fetches exceed the memory limit

Finding: `fetch_replies_exceed_memory_limit`, by the sixth tester of the core (a model), from reading the publisher.

- **Symptom.** The ranks of 110 nodes read the 8 MiB that rank 0 has written. At 2 Gbit/s its node used 207, 269 and 329 MiB of a
  limit of 200, and 34 MiB with two readers.
- **Cause.** Each reader bounds its own window, but the home encodes and queues a reply to every fetch at once. Its memory
  therefore grows with the number of reading nodes.
- **Test.** The script, in the state `open`.
