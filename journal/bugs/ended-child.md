# A rank stayed unprotected after its child had ended

Finding: `ended_child_leaves_rank_unprotected`, by a tester (a model).

- **Symptom.** A crash one barrier after the end of a long-running child lost the rank.
- **Cause.** The first commit after the fork attempted a checkpoint. The child prevented it, and the next attempt waited for the back-off.
- **Fix.** The attempt is made at the first commit without a child.
- **Cost.** One `waitid` per commit while the child runs.
- **Tests.** The finding's script.
- **See also** bug-system-call-unprotects-rank.md.
