# A failed start makes a checkpoint of the mistyped prefix pass the guard

**Found by.** A model tester of engines, writer names and the wallet. **Open:** no fix has been tried yet.

- Promise: each instance has every acknowledged commit; prefix_correction.h: the start fails if the checkpoint may lack a commit. The operator does omit "delete all checkpoints", so this is a hole in the guard for that mistake.
- Trigger: `engine retire` and `writer remove`; b takes over with the correct prefix; a starts once more with the mistyped prefix (a supervisor would do that) and fails; a starts with the correct prefix and its old checkpoint.
- Effect: a takes over with total=2 instead of 12, without an error. Without the failed start it is refused.
- Cause: the failed start registers a consumer without a skipped range (engine_host.cpp, `register_consumer`). prefix_correction.cpp:21-23 takes the absence of a range as proof of the prefix.
- Script: owner-failed-start-validates-mistyped-checkpoint (needs owner_durable_counter.cpp in lib/programs). Control: 0. Suggested rank 2.
- Repeated in every run (at least 2).
