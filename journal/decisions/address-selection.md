# Choosing among a host's addresses

**Problem.** A cluster's host names usually resolve to its management network, so IP over InfiniBand was
usable only with a second set of names. Two kinds of job did not start at all; each failed after 60 s in
three network namespaces at commit 77f5cb6:

- A host's first address drops packets. Discovery tried the addresses in turn within a timeout of 1 s.
- The peers have IPv6 addresses, and a host's own name resolves to 127.0.1.1. Discovery took its address
  family from that name. It now listens on both families.

## The selected network

Only a host itself knows its address on an interface, and `tidemark node` has no launcher that could
collect the addresses. A node that is dialed at another address therefore answers the Hello with a
redirection. That costs one more handshake per pair and transport, and also finds a replacement machine
with a new address. A redirection does not count as progress, so a node that loses only the selected
network is evicted. Discovery carries the address in each message.

## Managed etcd

| Option | Result |
|---|---|
| IP addresses in the peer URLs | Not built. The URLs must be equal on all hosts and match the certificates, but a host does not know at which address the others reach it |
| A private hosts file for etcd | Not built. It needs a mount namespace, which ordinary users often cannot create |
| A CONNECT proxy in the node, which etcd uses through `HTTPS_PROXY` | Chosen. The URLs keep the names, and each host selects its own route. Tested with etcd 3.4.23 and 3.5.30 |

The proxy runs on discovery's thread and sees only ciphertext. Its cost is that a member's outgoing
connections stop while the process of its node is stopped. `tests/faults/network_test.py` runs each case
through the loss of a node.
