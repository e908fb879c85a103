# access-8: a serial number revokes another authority's certificate

**Found by.** A model tester (access).

**How it showed.** Two authorities counted from 0x1000. Revoking the old certificates stopped the cluster.

**Cause.** An entry had only the serial number.

**Fix.** A serial number of up to 32 bits is an error unless `notAfter` follows it. Two certificates with the same number and the same
second of expiry still match one entry. A fingerprint is unsuitable, because the holder can alter an ECDSA signature and keep it valid.

**Test.** `RequiresExpiryTimeWithSequentialSerialNumber` and `test_serial_number_with_expiry_time_revokes_one_of_two_certificates`.

**Cost.** A deny list of 0.3 with short serial numbers needs an upgrade step.
