# A moved rank wrote into the file that had replaced its output

**Finding.** From reading, as the cost of [accepting each mount's own inode numbers](inode-numbers-per-mount.md), by a model.

**Symptom.** On FUSE without `use_ino`, a restarted rank overwrote a part of an unrelated file, with status 0.

**Cause.** On another mount, only the path identified an output.

**Fix.** The rank keeps the offset and the first 64 bytes of each descriptor's last write. On another such mount, the file must have
them before the first live call. Otherwise the rank is lost, with the path in the message.

**Rejected.** Equal sizes and modification times would lose every rank that shares its output with others.

**Cost.** One read per such file and checkpoint. If another descriptor or rank has overwritten those bytes since, the rank is lost too.

**Still open.** A file without a write, and a replacement that has the same bytes there.

**Test.** `replaced_output_on_fuse`.

**Compared with the manual of 0.2.0.** The script stays fixed: "Absent or replaced: The rank is lost, with the path in the
message". The cost above is a regression, because an overwritten file is neither, and files "Open again at the same offsets". It
is the open `overwritten_output_on_fuse_loses_rank`, which passes at b9f3803.

**Why it stays open.** On such a mount, a file that was overwritten and a new file with the same contents have the same path, size and
bytes, and both have new timestamps. No test on the new host separates them, and accepting both brings back the wrong result. A fix needs
the backup to hold the file open before the failure. That was not tried.

The open finding `replaced_equal_output_on_fuse` shows a remaining case. The auditor of the known issues, a model, wrote it.
