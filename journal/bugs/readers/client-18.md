# client-18: a read of an empty period never ended

**Found by.** A model tester of the clients.

**Symptom.** A Python reader and `rwal read --follow` hung if `from_time` selected an lsn above `to_lsn`.

**Cause.** Both ended only when they received the commit at `to_lsn`.

**Fix.** Both ask the reader whether it has passed `to_lsn` (`Reader::is_finished`).

**Test.** `test_read_of_empty_period_ends`.

**Cost.** None.
