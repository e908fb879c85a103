# A failed start makes a checkpoint of the mistyped prefix pass the guard

**Found by.** A model tester of engines, writer names and the wallet.

- Promise: each instance has every acknowledged commit; prefix_correction.h: the start fails if the checkpoint may lack a commit. The operator does omit "delete all checkpoints", so this is a hole in the guard for that mistake.
- Trigger: `engine retire` and `writer remove`; b takes over with the correct prefix; a starts once more with the mistyped prefix (a supervisor would do that) and fails; a starts with the correct prefix and its old checkpoint.
- Effect: a takes over with total=2 instead of 12, without an error. Without the failed start it is refused.
- Cause: the failed start registers a consumer without a skipped range (engine_host.cpp, `register_consumer`). prefix_correction.cpp:21-23 takes the absence of a range as proof of the prefix.
- Script: owner-failed-start-validates-mistyped-checkpoint (needs owner_durable_counter.cpp in lib/programs). Control: 0. Suggested rank 2.
- Repeated in every run (at least 2).

**Fix of owner-6.** The correction of a prefix is undone (state-4), so the correct prefix cannot take over after the import. `check_new_prefix` refuses the
checkpoint by the log's commits and periods alone, which a failed start does not change.

**Test.** `UntrimmedLogTest.RefusesCheckpointOfMistypedPrefix`, which failed without that check.

**Script.** It required that instance b applies the import. It now also continues if b is refused; its verdict is unchanged.

**Limit.** If the log and its archive lack the commits, the new prefix is accepted like any widening: it applies from its takeover, on all instances.

**Cost.** state-4 is open again.
