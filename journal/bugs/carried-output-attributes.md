# A carried output lacked its mode, and an empty file of the setup was not carried

Found by the tester of the clients (a model).

- **Symptom.** After a host's loss, files that the rank had restricted were readable by everybody, and an empty marker was missing, with status 0.
- **Causes.** The trace compared only inode, size and modification time. The replay ignored read-only descriptors, on which `fchmod` works. The setup's files
  counted as outputs only if they had changed since their `open`.
- **Fix.** The trace reports a changed mode for a file that is an output already, so a `chmod` of an input still makes no output. The replay follows read-only
  descriptors of copies. A file that the setup has opened with `O_TRUNC` or `O_EXCL` is an output, as it is after `tdm_init_worker`.
- **Test.** `carried_output_lacks_mode_or_empty_file`.
