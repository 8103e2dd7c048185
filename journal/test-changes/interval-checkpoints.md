# Tests that expected a loss which an interval checkpoint now prevents

| Test | Change | As strict? |
|---|---|---|
| Five tests of `event_test.py` | Their rank maps a tiled array, so that it takes no interval checkpoint. Two of them expected a lost rank, and got the exact result | They keep their faults and assertions. A new test requires the exact result without that array |
| The rows `uncommitted_pipeline`, `uncommitted_printing_command`, `tee_with_printing_command`, and `system_call_is_not_repeated` | Exact instead of unverified | Stricter. `running_command` still requires the mark |
| The row `sigterm_after_subprocess` | Exact instead of unverified | `sigterm_during_subprocess` has the old assertion, with the signal before `pclose` |
| The row `frequent_usage_queries` | Exact instead of refused | Stricter. The refusal, which remains without that checkpoint, has no test now |

A model that did not write these changes has read them, and found them as strict, except that the refusal in `frequent_usage_queries` now has no test.
