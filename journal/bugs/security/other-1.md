# other-1: a write certificate advances another's consumer without a fence

**Found by.** A model tester (access).

**How it showed.** A checkpoint with the holder's public `writer_id`, from another certificate, advanced the holder's consumer.

**Cause.** The `writer_id` counted as proof that the sender holds the name.

**Fix.** A checkpoint or a reopening counts as the holder's only from its certificate name or its `Client`. The second condition keeps a running client
working through a renewal that changes the name. The log has only a digest of the client's random token, because readers receive control records.

**Test.** `DeniesCheckpointWithWriterIdOfAnotherCertificate` and `RunningClientKeepsNameWithRenamedCertificate`.

**Cost.** None.
