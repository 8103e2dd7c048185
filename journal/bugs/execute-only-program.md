# An execute-only program was never protected

**Found by** the tester of sites, a model: "/proc/self/maps, pagemap or mem is unreadable" for a program of mode 0711 and another owner.

**Cause.** Linux starts such a program as not dumpable, which gives its files in `/proc` to root.

**Fix.** A worker that has gained no privileges (`AT_SECURE`) makes itself dumpable when it loads the library. Its user can read its memory anyway, with `LD_PRELOAD`.

**Test.** `execute_only_program_is_unprotected`. **Cost.** None.
