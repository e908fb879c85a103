# access-8: a serial number revokes another authority's certificate

**Found by.** A model tester (access).

**How it showed.** Two authorities counted from 0x1000. Revoking the old certificates stopped the cluster.

**Cause.** An entry had only the serial number.

**Fix.** An entry can have `notAfter`. A node that has trusted several authorities since its start refuses a new serial number of up to 32 bits
without it, and reports the earlier ones. Clients skip such lines. Two certificates with the same number and the same second of expiry still
match one entry. A fingerprint is unsuitable, because the holder can alter an ECDSA signature and keep it valid.

The first fix refused every such line. A node then did not start with a deny list that followed the manual of 0.3, and no file suited both
releases. A starting node and the wallet's server cannot know the previous authorities, so they revoke the number of every authority, as 0.3 does.

**Test.** `RequiresExpiryTimeWithSequentialSerialNumber`, `AcceptsSequentialSerialNumberOfPreviousRelease`,
`test_serial_number_with_expiry_time_revokes_one_of_two_certificates` and `test_short_serial_number_revokes_until_there_are_two_authorities`.

**Cost.** With several authorities, revoking a short serial number needs the new form.
