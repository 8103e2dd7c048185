# Preconditions that were known only from reading

A model wrote a script and a control for each that can give a wrong result or lose data. The second is [fixed](store-into-installed-library.md), and the `FINDING.md` files of the others have their causes.

| Precondition | Finding | Result |
|---|---|---|
| The hosts' common directories, installations and mounts are equal | `differing_common_input_changes_result` | A wrong result with status 0 |
| No process stores into an installed library | `store_into_installed_library_is_missed` | A wrong result with status 0 |
| A rank with unsent pages is deterministic | `failed_rebuild_loses_unsent_pages` | Lost pages with status 1. That took `RDTSC`: racing reads were replayed exactly, with one and with two ranks per node |

**Files that a snapshot does not describe** got no finding. They are later inputs, names that were only tested or listed, the files of subprocesses, inputs that Python closed before
`import tidemark`, and the system's files. If another program changes one between a stop and its resume, the resumed ranks have the memory that they had at the barrier, and see the new file
from then on. An undisturbed job sees exactly that if the same change happens while it waits at that barrier, so the resume adds no outcome. That is an argument, and was not run. Where the
file differs because the host does, the first row applies, or `local_output_of_subprocess_is_lost`.
