# Directory ownership

| Test | Why it was wrong | Replacement |
|---|---|---|
| `resume.ownership.paused_predecessor_is_superseded` | It read the nodes' exit statuses from their `nsenter` processes. `nsenter` stops with its child. In 1 of 18 runs, a woken node exited before its `nsenter` was continued, which then ended with `SIGHUP` | It reads both statuses from the nodes' `--report` files. The message and the files are checked as before |

A model that did not write the change accepts it from reading. The old test checked the status of `nsenter`, which Tidemark does not control. The new one requires
two reports with status 1. It no longer compares a node's exit status with its report.
