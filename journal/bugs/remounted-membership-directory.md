# A remounted membership directory was never used again

Finding: `membership_directory_remounted`. Found by the tester of the operator's tools, a model.

**Symptom.** One crash ended the job, long after the file system had been mounted again.

**Cause.** The fix of [the replaced directory](replaced-membership-directory.md) made `DirectoryStore` keep one descriptor for good.

**Fix.** If `fstatvfs` fails on the descriptor and the path has a register, the store opens and checks the path again.

**Cost.** One system call per access.

**Test.** The script.
