# stress-3: a full log never requested a checkpoint

Found by a model tester of overload and limits.

- **Symptom.** With a standby that needed more space than the primary, commits got `log_full` while no checkpoint was requested.
- **Cause.** `log_full` follows the fullest node, but the request followed the primary's own store.
- **Fix.** Each follower reports the lsn below which a consumer holds half of its space, and the primary uses the highest. A node
  of an earlier release counts once it is full.
- **Elsewhere.** `lagging_consumers` and `log_half_full` use the same lsn. `held_bytes` and `seconds_until_full` remain values of
  one node.
- **Test.** `RequestsCheckpointAtHalfOfSmallerStandby` in `tests/simulation/test/full_log_test.cpp`.
- **Cost.** One more field in each acknowledgment.
