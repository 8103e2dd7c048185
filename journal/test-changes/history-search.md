# The search for histories

`read_histories` in `tests/faults/checker.py` used `rglob`, which raised `FileNotFoundError` while the directory of a drained etcd member was being removed.
It now uses `os.walk`, which skips such a directory. No assertion has changed.

A model that did not write the change accepts it from reading: both find the same files, and a history that cannot be read still raises an error.
