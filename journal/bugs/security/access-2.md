# access-2: a removed node's key was accepted as the standby

**Found by.** A model tester of certificates and access.

**How it showed.** A server with that key at the standby's address received the log, and its acknowledgments confirmed commits that were
then lost.

**Cause.** An outgoing connection checked only the role and the log of the server's certificate.

**Fix.** The handshake requires the name of the dialed node. Each read and write of an outgoing connection first checks the server's
certificate against a changed deny list.

**Elsewhere.** A hello on an outgoing connection had no certificate attached, and so every role. It is now rejected.

**Test.** `TlsTest.NodeSendsNothingToAnotherNodeThanTheOneThatItDialed` and
`TlsTest.RevocationOfTheServerEndsAnOutgoingConnectionInBothDirections`.

**Cost.** One atomic load for each read and write of an outgoing connection.
