# send() with MSG_ZEROCOPY delivered other bytes of a shared array

Finding: `zero_copy_send_from_shared_array`, by the tester of the leads (a model).

- **Symptom.** 12 of 16 rows arrived with the contents of later rows.
- **Cause.** The socket still referred to the pages of the wrapper's local buffer when the next call reused it.
- **Fix.** After each such `send`, `sendto` or `sendmsg`, the buffer gets new pages. The socket keeps the old ones.
- **Cost.** These calls fault their buffer in each time. Other calls are unchanged.
- **Not chosen.** Without the flag, a program would wait forever for the completion notifications.
- **Test.** The finding's script.
