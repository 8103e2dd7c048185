# A job's etcd did not start with some host names and addresses

Findings: `host_name_with_address_of_every_host`, `ipv6_address_with_leading_zeros`. Found by the tester of the operator's
tools, a model.

**Symptom.** The job ended after the start timeout with "the job's etcd cluster has not been found".

**Causes.** The store's connector kept the first address of a name that accepted a connection, which was the node's own
`docker0`. And the proxy compared the operator's spelling of an IPv6 address with libcurl's canonical one.

**Fix.** An address at which another host has answered is no longer tried for that name. The parser of host lists gives an
address its canonical form. A scoped address, as in `fe80::1%eth0`, is refused with its cause if the job needs its own etcd.

**Cost.** None.

**Tests.** Both scripts, and `HostList.GivesAnIpv6AddressItsCanonicalForm`.
