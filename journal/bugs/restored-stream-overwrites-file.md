# A restored stream overwrote another rank's log

Found by the tester of the clients (a model).

- **Symptom.** With `./solver >/scratch/solver.log` on each host, a restored rank wrote its log over that of a healthy rank, with status 0.
  With one name for each rank, the new host lacked the file, and the rank was lost.
- **Cause.** The restore opened the path of the redirection, and wrote the checkpoint's contents into whatever it found.
- **Fix.** `redirected_streams.cpp` opens an existing file only if it has the checkpoint's inode number and birth time. After a reboot or in another mount, the file must
  also have no other bytes and no other writer, because two disks from one image have the same numbers. Otherwise the restore creates the file exclusively, under
  `PATH.restored-N` with an unverified result if the path exists. The trial of a move or a resume fails in that last case.
- **Rejected.** Accepting any file that is a prefix of the checkpoint's contents: at a resume, another rank's log is such a prefix until that rank is restored.
- **Cost.** A stale log of an earlier job at that path makes the result unverified. So does the rank's own log from another stay on that host, as after a second
  failure before its next checkpoint. A rank that has removed its log since the checkpoint gets that file again.
- **Tests.** `restored_stream_overwrites_other_ranks_log` and `restored_stream_is_absent_on_new_host`.
