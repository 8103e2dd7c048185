# A symbolic link was silently absent on another host

Found by reading, and shown by the auditor of the known issues (both models), in `untracked_local_path_on_other_host`.

- **Symptom.** A rank created a symbolic link on its host's own disk. On another host, that was absent, and the job exited with 0.
- **Cause.** The table of local files omitted symbolic links.
- **Fix.** It has each link that a trapped call creates, with a hash of its target. On a host without an equal link, an `open` or a path
  through it loses the rank. So does the commit after a `stat`, unless the rank has removed or replaced the link.
- **Cost, not measured.** After a restart on another host, each call with a path takes one lookup per component.
- **Still open.** Links from a subprocess or from before `tdm_init_worker`, and Python's files from before `import tidemark`. No fix was tried.
- **Also open,** found by the tester of this fix (a model). A command that reads such a link runs without it. In `replaced_local_link_is_absent`, the rank
  takes a link for absent and then replaces it. Answering each `lstat` from the table lost a correct rank that creates its link if that is absent,
  and left `stat` wrong, so it was dropped.
- **Test.** `local_link_on_other_host`.
