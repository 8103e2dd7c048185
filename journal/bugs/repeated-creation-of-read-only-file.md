# A repeated creation of a read-only file failed

**Finding.** From reading, by the tester of the clients, a model.

**Symptom.** A rank of an ordinary user failed inside an `open` that created a file with mode 0444. In its successor, the call failed
with `EACCES`.

**Cause.** The mode does not restrict the call that creates a file, but the repetition found the file and opened it.

**Fix.** If the path was absent at the intent, the repetition opens the file as a restore does, whatever its mode.

**Cost.** None.

**Test.** `ACreationIsRepeatedAlthoughTheFileIsReadOnly`.
