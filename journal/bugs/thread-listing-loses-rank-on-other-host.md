# A rank is lost on another host while its second thread lists a local directory (open)

Finding: `thread_listing_loses_rank_on_other_host`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The rank was lost: "it was listing the directory ..., which is on a local file system of the failed host".
- **Cause.** Positions in a listing differ between disks, and only the initial thread's returned entries are kept.
- **Fix.** None was built. [The returned entries](open-copy-differs-on-other-host.md) would have to be kept for other threads too. The script does not cover a forward `seekdir`.
- **Test.** The finding's script shows the bug, and its control passes.
