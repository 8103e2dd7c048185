# The restart contract

**Problem.** 29 known bugs could lose data or answer wrongly with exit status 0, and fixing them case by case did not converge. A restart
repeated or emulated what Tidemark had not observed, and accepted the result unless a heuristic objected.

| Option | Verdict |
|---|---|
| More guards and emulation | Tried until 9dbcd8df. Many fixes caused new findings, and some replaced a lost job by a silent error |
| Lose every rank that cannot be shown to be exact | Not built. It discards a computation that is usually right |
| Three outcomes: exact, unverified and refused | Chosen. A closed list names what a restart reproduces, and the default is not status 0 |

The rules have their own entries: [wrappers](wrappers.md), [second starts](second-starts.md), [paths](paths-on-another-host.md) and
[ambiguous input](ambiguous-input.md), and the [index](../README.md) lists those on streams and process state.

## Wrong guesses

- **That the contract would shrink the code.** Its prototype removed a net 3,900 lines of `src`. Closing its gaps added more than that back.
- **That a closed rule is closed at its first implementation.** The [first check](../measurements/contract-check.md) found 51 differences with
  status 0 in 306 aimed cases, partly on unfinished code. The [second](../measurements/second-contract-check.md) found 13 in 179. Its fixes have had no further check.
- **That `--common-directory` is a closed class.** Its first use is a declaration, but a job can change such a directory. Tidemark records the
  rank's own changes, and misses those of subprocesses, wrappers and other ranks. Most of the second check's causes were there or in `SIGTERM`.
- **That random combinations would find such errors.** 400 of them found none; reading the code behind a rule did.

## Left open

The first two sections of the [known issues](../../docs/reference/known-issues.md) can still end with status 0. The one of fencing needs a
decision: suspending a node's workers without a lease would also stop the last host's workers from handling `TDM_ERROR_UNAVAILABLE`.
