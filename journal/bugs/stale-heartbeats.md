# Retransmitted heartbeats made an agent kill its node

Findings: `ssh_timeout_while_launcher_is_cut_off`. Found by the tester of the operator's tools, a model.

## Symptom

When the launcher's network returned after ssh had given up, the nodes were killed.

## Cause

The launcher's kernel delivered the last heartbeats together with the end of the connection. The agent took that
for the death of a reachable launcher.

## Fix

After a silence, the end of the input counts as the launcher's death only once input has arrived over 2 s again.
The launcher also says that a node may still run if its ssh ends while it is unreachable.

## Cost

A launcher that is killed within 2 s after the end of an outage leaves the job running, as one does that is
killed during the outage.

## Test

The script.
