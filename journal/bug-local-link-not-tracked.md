# A symbolic link was silently absent on another host

Found by reading, and shown by the auditor of the known issues (both models), in `untracked_local_path_on_other_host`.

- **Symptom.** A rank created a symbolic link on its host's own disk. On another host, that was absent, and the job exited with 0.
- **Cause.** The table of local files omitted symbolic links.
- **Fix.** It has each link that a trapped call creates, with a hash of its target. On a host without an equal link, an `open` or a path
  through it loses the rank. So does the commit after a `stat`, unless the rank has removed or replaced the link.
- **Cost, not measured.** After a restart on another host, each call with a path takes one lookup per component.
- **Still open.** Links from a subprocess or from before `tdm_init_worker`, and Python's files from before `import tidemark`. No fix was tried.
- **Test.** `local_link_on_other_host`.
