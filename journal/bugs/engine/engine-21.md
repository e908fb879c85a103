# engine-21: A copied checkpoint from before the first takeover hides a change of the prefix

Found by a model developer. Releases 0.3 and 0.4 have it.

**Symptom.** As in engine-20, but the checkpoint is used under another `instance` name, which then takes over at total=0 instead of 10.
By reading, the check of engine-20 also misses a removed consumer, and a wrong prefix that selected the checkpoint's last commit.

**Cause.** Nothing then records the prefix of that checkpoint.

**Attempt.** The check of engine-20 covers the instance that saved it. These extensions were rejected:

- The ranges of all consumers. The typo of one instance would refuse the correct checkpoint of another, and the range ends with its consumer.
- No checkpoint before the first takeover. An engine can store its position with each commit, without `save_checkpoint`.
- A refusal of each such checkpoint. The log records no takeover of an engine of 0.2.

**Fix.** The log records the prefix before the first instance applies anything, and refuses another one. See [the decision](../../engine-prefix.md).

**Test.** `engine/checkpoint-precedes-first-takeover --copy`.
