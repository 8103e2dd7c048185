# A restart repeated a rename on a later file of that name

**Finding.** `rename_repeated_over_new_file`, by the tester of the clients, a model.

**Symptom.** A rank failed inside the `rename` that rotated a log, and another rank created the log again. The successor renamed
the new file over the rotated one, whose records were lost with status 0. An `unlink` likewise removed the new file.

**Cause.** The existence of the path alone decided whether the call had executed. The path's lock does not exclude `O_CREAT`.

**Fix.** The intent identifies the file. If the path has another one, an `unlink` counts as done, and so does a `rename` whose
target is the logged file. Any other case loses the rank, with an error.

**Cost.** About eight system calls per removal. A file system without birth times that reuses the inode number at once still
hides the difference.

**Tests.** `ARemovalIsNotRepeatedOnALaterFile`, and the finding's script.
