# A moved rank did not recognize its open files

**Finding.** `device_number_after_move_to_other_host`, by the tester of languages, a model.

**Symptom.** After a move, Fortran's `inquire` reported an open file as closed. The program replaced the file, and the
status was 0.

**Cause.** libgfortran compares `st_dev` and `st_ino` with those from its `open`, and each host numbers its mounts itself.

**Fix.** When a restore opens a file again, it notes the device number that the program has seen for it. The `stat` calls
report that number for the whole file system, and an unused one for a file system that has this number on the new host.

**Cost.** None before a restore. A file system on which the restore opens no file keeps the new host's number.

**Test.** The finding's script.
