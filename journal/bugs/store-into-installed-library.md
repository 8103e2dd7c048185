# A checkpoint missed a store into an installed library

Finding: `store_into_installed_library_is_missed`. It was known from reading, and a model wrote the script.

**Symptom.** Root changed a mapped library through a shared mapping. A rank read the new value, restarted, and then read the old one, with status 0.

**Cause.** A commit checkpoint did not hash the pages of an installed library whose status was unchanged. Such a store changes no timestamp on tmpfs, or if the page is dirty.

**Fix.** That shortcut is deleted, so an image has the process's memory whatever has changed it. A change after a restart still does not reach the restored mapping, which POSIX allows for
a private one.

**Cost.** Each commit checkpoint hashes all libraries. Programs without such checkpoints pay nothing. Two Python ranks that start a thread in each step, in ms per step, from three
alternating runs on four cores of a loaded machine:

| Libraries | Processor time before | After | Wall time before | After |
|---|---|---|---|---|
| 30 MiB | 8.1, 8.3, 8.6 | 9.7, 10.0, 9.8 | 22.6, 21.2, 20.4 | 23.1, 23.3, 21.2 |
| 96 MiB: NumPy, SciPy and NetCDF | 13.7, 13.8, 13.8 | 19.1, 18.6, 19.1 | 18.8, 18.7, 18.1 | 24.2, 24.5, 24.0 |

An environment that belongs to the user, as from pip or conda, has always paid that.

**Tests.** The script, and `IncrementTest.HasStoresThroughASharedMappingOfAMappedFile`, which no longer exempts its file from the shortcut.
