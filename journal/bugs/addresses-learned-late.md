# Nodes learned each other's addresses only when they first connected

Findings: `name_server_on_failed_host`, `network_option_needs_management_network`. Found by the tester of the operator's
tools, a model.

**Symptom.** One crash stalled the job if the DNS server failed with that host, or, under `--network`, if a host had lost the
network of its name.

**Cause.** Two nodes that exchange nothing in a healthy job first connect in the recovery, and only then resolved the name or
asked for the network address. With that fixed, a second crash still stalled the job: an etcd member that joins resolves all
peer URLs, so the lost member was never replaced.

**Fix.** Each node resolves all names after its start, and asks each host for its network address, in the background. The
transport and the store's proxy begin with those addresses. Peer URLs have an IP address instead of a name, which only the
proxy interprets.

**Cost.** One query per node and host. They are limited to about 1,000 per second in all, so 64 nodes need 5 s, and 1,000 nodes
17 minutes (computed). Until then, and for a node that starts during the outage, the names are still needed.

**Tests.** Both scripts. The first now has a second crash.
