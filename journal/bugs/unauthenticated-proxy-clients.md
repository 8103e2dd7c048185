# Another user's idle connections filled the etcd proxy

Findings: `idle_tunnels_block_etcd_proxy`. Found by the tester who followed up the leads, a model.

## Symptom

A local user without the secret kept 128 tunnels open in each node's loopback proxy. The job survived one crash on its
existing connections, and stalled at the second.

## Cause

The proxy opened a tunnel for any client, and dropped new connections at its limit.

## Fix

The proxy's URL has a random password, which reaches etcd through its environment. Only a client that has sent it gets
a tunnel. Connections that have sent no request are in a separate list, in which a new one displaces the oldest.

## Cost

None was measured. Such a user can still connect to etcd's own ports, where only its limit of open files applies.

## Test

`ConnectProxyTest.RefusesClientsWithoutItsPassword`, `ConnectProxyTest.SilentConnectionsDoNotExcludeAClient`, and the script.
