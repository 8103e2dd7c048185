# A drain made a healthy job unverified

**Found by** the tester of membership and the operator's tools, a model. A restartable rank that had never had a checkpoint moved by a second start in `main`, which `--restart auto` marks as unverified.

**Cause.** The move and the mark had separate conditions.

**Fix.** Both use `repeats_effects`, so such a move is cancelled, and the drain is refused with the cause.

**Test.** `move_of_restartable_rank_is_unverified`. **Cost.** Such a rank's node can be neither drained nor withdrawn, except under `--restart phases`.
