# Nodes of different releases were not told so

A tester, a model, found that such nodes only reported "no contact".

**Cause.** The messages had changed since 0.2.0, but `kProtocolVersion` was still 5.

**Fix.** It is 6, and both ends of a connection log the mismatch and the remedy. The default job ID has changed too, so TLS can fail
before the versions are compared. That message now also names another version as a cause. The dialer never printed it
before a job had formed: it waited for 8 failures in a row, and each dropped datagram reset that count. It now prints it at once.

**Tests.** `ReleaseWithOtherMessagesIsRejectedAndLogged` and `WrongKeyIsLoggedByTheSenderOfADatagram` in `AuthenticationTest`.

**Cost.** None.
