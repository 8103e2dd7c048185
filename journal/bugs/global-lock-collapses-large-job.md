# A job of 998 nodes with one global lock collapsed

Seen once by the lead developer (a model), on 499 machines with one core. It is open, and has no test, because one machine cannot run it.

- **Symptom.** Without a fault, the job evicted healthy nodes on the hosts of etcd's members, and then made no progress.
- **Cause, inferred from the logs.** Those hosts were overloaded, and the retries of all nodes kept them so.
- **Tried.** The retries now back off. That has not run at this size. [failures-at-full-size.md](../measurements/failures-at-full-size.md) has the run.
