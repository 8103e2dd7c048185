# The parent of a removed working directory became /tmp

**Finding.** `parent_of_removed_directory`, by the tester of the clients, a model. It was a regression of
[the fix for directories](directory-identity.md).

**Symptom.** After a restart, `chdir("..")` led to `/tmp`, where the rank looked for its inputs.

**Cause.** The substitute for a removed directory was created in `/tmp`.

**Fix.** It is created and removed in the former parent, with one more level for each absent ancestor. If that fails, the rank is lost.

**Cost.** The parent has a hidden entry for a moment, and a new modification time.

**Test.** The finding's script.
