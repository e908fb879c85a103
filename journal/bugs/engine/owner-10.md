# After any change of the prefix, a new instance needs the archive to start

**Found by.** A model tester of engines, writer names and the wallet.

- Expected: an instance whose checkpoint is in the live log starts during an outage of the archive, as it does if the prefix never changed (the control).
- Trigger: the engine once widened its prefix (both prefixes had commits), that period is trimmed, the archive is unavailable, and an instance starts from a copy of the current checkpoint.
- Effect: `start` fails with `unavailable: no node served lsn=1`. A lost instance cannot be replaced during the outage. 2 of 2 runs.
- Cause: prefix_correction.cpp:64-72: without a consumer `is_prefix_known` is false, so the start reads the first period. Line 50 passes a transient error on.
- Script: owner-widened-prefix-needs-archive (needs owner_durable_counter.cpp in lib/programs). Control: 0. Suggested rank 3.

**Fix of owner-10.** The search for unused periods is removed (state-4). A start reads earlier commits only if its prefix has never taken over.

**Test.** Its script, which passes now.

**Cost.** state-4 is open again.
