# An engine's prefix changes only on request

## Problem

A checkpoint does not state the `commit_prefix` that produced it, and the log recorded a prefix only at a takeover. Release 0.4 guessed from the log's content whether a
new prefix corrects a typo or widens a correct one. The guess accepted an incomplete checkpoint if:

1. it was saved before the first takeover, and then copied, or its consumer was removed (engine-21);
2. the mistyped prefix selected some commit;
3. the skipped commits were trimmed;
4. the typo came later: a mistyped instance took over from a correct checkpoint, and the corrected one from its checkpoint.

## Options

| Option | Result |
|---|---|
| The prefix in each checkpoint | Exact, but changes `Engine` and the stored state of every engine. |
| Record each started prefix, and refuse the checkpoints before the first takeover if there are two | Fixes 1 only. One typo refuses the correct checkpoints of other instances. |
| Record the first prefix at the start, and keep guessing | Fixes the script of 1, but 2 to 4 remain. |
| Accept a new prefix if it selects the same commits as the old one through the checkpoint | Sound, but reads the whole history, and cannot decide on a trimmed log. |
| **Record the first prefix at the start, and refuse another one unless `previous_commit_prefix` names a recorded one** | Chosen. |

A typo and a deliberate change are the same events in the log, so only the program can tell them apart. The invariant is now that every recorded prefix is the first one,
or was requested. No instance runs with an unrecorded prefix unless it asked for the change, and the selector then verifies each of its commits.

The first start sends its prefix with the registration of its consumer, so it costs no further round trip. The primary decides between concurrent first starts.
The record is the `EnginePrefixRecord` of format 3, which 0.4 reads.

## Costs and limits

- A program that widens its prefix needs one more option. Its start fails with the value to set, while the active instance continues.
- A typo at the first start now blocks the name even without a takeover. See state-4.
- A primary of 0.4 and a log of format 2 record the prefix only at the takeover. The check of engine-20 stays for them.
- `previous_commit_prefix` can name a typo. The search of release 0.4 stays as a second check for that.

## state-4 and engine-22 stay open

Both are explicit errors, and neither arises with one log for each engine and no prefix, which the guide now recommends.

Erasing the recorded prefix would fix state-4, but would let the checkpoints of the typo pass again. It is the same as a new name, with less protection.
In engine-22 two writers conflict by design, and one of them must fail.

## Tests

`RefusesCopiedCheckpointOfAnyMistypedFirstPrefix` and `MistypedPrefixCannotTakeOverFromCorrectCheckpoint` fail without `check_recorded_prefix` in `start`.
