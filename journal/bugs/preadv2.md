# `os.preadv` and `os.pwritev` left a rank unprotected

**Finding.** `python_preadv_unprotects_rank`, by the tester of languages, a model.

**Symptom.** A Python rank was reported as unprotected, and one node failure ended the job.

**Cause.** CPython calls `preadv2` and `pwritev2`, which were unreplayable whatever their flags.

**Fix.** Without flags they are logged as `preadv` and `pwritev`, or as `readv` and `writev` for the offset -1.

**Cost.** That of any logged call.

**Test.** The finding's script.
