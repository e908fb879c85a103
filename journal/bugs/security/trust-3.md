# trust-3: a decimal serial number revokes nothing

**Found by.** A model developer, by reading.

**How it showed.** It was not reproduced on a cluster.

**Cause.** Decimal digits are also valid hexadecimal digits.

**Fix.** A number of more than 32 bits matches in both readings. A shorter one is hexadecimal.

**Test.** `MatchesRandomSerialNumberInDecimalOrHexadecimal`.

**Cost.** None.
