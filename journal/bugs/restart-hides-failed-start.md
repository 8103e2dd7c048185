# `tidemark restart` exited with 0 although the node failed to start

Findings: `restart_hides_failed_start` and `restart_command_ignores_failed_start`. It was a known issue from reading.

- **Symptom.** A restarted node could not write its pid file. Only the launcher printed that.
- **Cause.** The node's parent answered the request as soon as it had started the process.
- **Fix.** The parent answers once the node reports that it has opened its store and its other resources. If the node exits first, the command
  prints the reason and exits with 1. It does not wait for the admission, whose back-off can last minutes.
- **Cost.** One more event between a node and its parent.
- **Tests.** Their scripts.
