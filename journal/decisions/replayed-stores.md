# Verifying every store of a replay

**Problem.** A replay may write each page that is valid in its segment and opened in its interval. The commit's hashes cover only
those that are still valid or dirty at the commit. A replay that stored to a page which the recorded process had opened
speculatively, and which an acquire then invalidated, lost the store and ended with status 0: in 3 of 6 jobs of a test program.

Reading the code showed three more ways: the page is evicted; it leaves and returns, so that the commit hashes the fetched contents;
or it leaves before the fault that opens it, since a replay has the write rights of the whole interval.

| Option | Verdict |
|---|---|
| Log a hash when an opened page is invalidated, replaced or evicted | It misses the last case, and costs time in every live step |
| Log the opened pages per segment, and hash them at each grant | Closed, but it hashes a strip once per acquire |
| Keep a twin of each such page in the replay | It doubles the memory of a replay under eviction |
| Check in the replay that the page is unchanged | Chosen |

A page leaves the recorded view, or is omitted from the hashes, only while it equals its twin. So the replay takes a fingerprint
when it makes such a page writable, and compares it when the page leaves or the commit omits it (`unchanged_pages.h`). The
fingerprint is a sum over the words, so a logged change of another rank adjusts it even while the program has a transient store
in the page. A page that was writable and leaves without a fingerprint is a divergence, so no later change of the recorder can reopen the hole.

**Cost.** The recorded process and the log are unchanged, so a live step does no additional work. A replay reads twice each writable page
that the commit does not hash or that the interval drops. One fingerprint takes 0.5 to 1.3 µs (64 MiB, three passes on a busy
machine). Whole replays were not timed.

**Tests.** `ReplayedStore` replays six handwritten logs, which all lose the store without the check. The test program's six jobs now all report the divergence.
