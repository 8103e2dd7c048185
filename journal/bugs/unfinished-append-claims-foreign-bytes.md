# An append that never ran claimed another program's bytes

The tester of stop and resume, a model, found it by reading. A unit test showed it; no job has, since the crash must fall between an intent and its call.

- **Symptom.** The rollback would have moved foreign lines at the end of a shared log to its backup, without a refusal.
- **Cause.** A partial append is recognized by its first 256 bytes, apart from those that other writes explain. If those explained all 256, nothing was compared.
- **Fix.** Only a prefix that is compared in full proves the bytes after it.
- **Cost.** A refusal if another rank has overwritten the beginning of a long append whose result the crash has lost.
- **Test.** `WriteEvidenceTest.AppendThatNeverRanProvesNothingAfterAnotherWrite`.
