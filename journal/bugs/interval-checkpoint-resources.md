# Interval checkpoints exhausted memory, stack, disk and time

Found by the tester of events (a model). All four were regressions of [interval checkpoints](../decisions/interval-checkpoints.md).

| Test | Symptom and cause | Fix |
|---|---|---|
| `interval_checkpoint_exceeds_memory_limit` | Status 1: compact twins stayed expanded until the commit | No such checkpoint with a compact twin, or with dirty pages over an eighth of the limit |
| `output_on_small_stack_crashes` | Status 139: the checkpoint ran on a coroutine's stack | It runs on a static stack, with signals blocked |
| `interval_checkpoint_fills_disk` | A failed image ended the protection, and no commit restored it | It needs four times its size in free space. After a failure, the next commit takes a checkpoint |
| `large_interval_checkpoint_exceeds_budget` | One line took a job from 1.1 to 7.8 s: the budget was charged only afterwards | No such checkpoint over 1 GiB, which took about 5 s at the tester's rate |

- **Cost.** Each interval checkpoint measures the image first. A rank that skips one is exposed as in `tiled_rank_output_after_event_loses_rank`.
- **Rejected (from reading).** A test for the initial thread's own stack would miss a coroutine whose stack is a local array. Expanding compact twins into a scratch page would keep more checkpoints, and was not built.
- **Not covered.** The size limit is fixed, so a slow disk can still exceed the budget once. The free space of a backup on another host is not examined. No test reaches the retry after a failure.
