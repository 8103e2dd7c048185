# Threads that contributed to a sum made every replay diverge

Finding: `threads_contribute_to_sum_then_kill`, by the tester of recorded requests (a model).

- **Symptom.** One crash ended a deterministic job with "the program has contributed other values to a reduction".
- **Cause.** A replay compares a hash of the exact sum's digits. With values of both signs, these depended on the order.
- **Fix.** Digits lie in [-2^31, 2^31) and zero digits are removed, so each sum has one representation. It has no cost.
- **Tests.** The script, and `Reductions.EncodingDoesNotDependOnTheOrder`.
