# known-20: any write certificate takes a writer name

**Found by.** A model tester of the recorded bugs.

**How it showed.** A second application with its own certificate fenced the engine and advanced its consumer.

**Cause.** Writer names had no owner.

**Fix.** The record of an open names the owner, in a field that 0.3 skips. Another certificate gets `permission_denied`, unless
`writer_certificates` lists it, or it is an instance that takes over a leased name.

The takeover that 0.3 documents for instances with a certificate each consists of the same requests as this bug, so no default can permit
one and refuse the other. Names that 0.3 has created therefore stay shared, and a leased name admits every instance. A list closes both.
Refusing only while the holder is connected was rejected: it would block the takeover from a paused instance, and protect no stopped one.

**Test.** `WriterOwnershipTest` and `test_another_certificate_cannot_open_a_writer_name`. `test_consumer_follows_its_writer_name_to_another_certificate`
now lists its two certificates; its assertions are unchanged.

**Cost.** A new application whose instances have different certificate names and no lease needs a list. A name becomes shared if a node of
0.3 has omitted the owner from its snapshot. Each open of a name adds about 50 bytes to the log.

**Decision.** That any `write` certificate can join an engine without a list is no bug. `docs/security.md` names instances as permitted certificates,
because 0.3 documents a certificate for each instance, and the log cannot tell a new instance from an application with a copied configuration.
