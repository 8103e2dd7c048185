# After a restart, `dlopen` returned another library

Found by the tester of the clients, a model.

**Symptom.** A rank compiled, loaded and removed kernels. After a restart, each new kernel ran the code of an earlier one, with status 0.
So did a plugin that had another plugin's inode number on the new host's disk.

**Cause.** The dynamic loader identifies a loaded library by `st_dev` and `st_ino`. The image keeps those numbers, but the restored
libraries are copies that keep no inode allocated.

**Fix.** `library_identities.cpp` records the inode, size and change time of each library, with the device number that the loader got.
In a restored process the loader's `fstat` of any other file reports a unique device number. The program's own calls are unchanged.

**Cost.** A restored process loads a library a second time if the program names it by another path and its change time or inode
differs, as with another host's own copy. The same path or `SONAME` still finds the first one.

**Test.** `dlopen_returns_earlier_library`. Its scenario `aliases` checks that two paths of one file still give one handle.
