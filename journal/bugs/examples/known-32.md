# known-32: A reused id confirms an unpaid payout, and a distant id expires all others

Found by a model tester (known issues).

**Symptom.** A payout with a used id returned another player's balance. One id that was a timestamp made every other id
`expired`, permanently.

**Cause.** A receipt had only the balance, and the window was a distance from the highest id.

**Fix.** A receipt has a 32-bit hash of its transaction, and a different one is refused once the first is confirmed. The
window is a number of used pages, so a distant id takes one page of it. An id over 2^39 above the highest one is refused.

**Rejected design.** A bound that grows with time must exceed the window after two idle minutes, and one wrong id would then
expire all others again.

**Limit.** Stray ids in 8,193 different pages above the counter, all within that bound, still take the whole window. Receipts
in a checkpoint of 0.3 have no hash, so they match any transaction until they expire.

**Test.** `LedgerTest.DistantIdExpiresNoOtherId`, `DatabaseTest.RestoresFingerprintsAndReceiptsBelowDistantId`,
`test_reused_and_distant_ids_affect_no_other_transaction`.

**Cost.** A full window takes 384 MiB of memory instead of 256 MiB, and 640 MiB of the file instead of 512 MiB.
