# lead-2: `rwal recover` kept a lost prefix period

Found by a model tester of the leads of other testers.

- **Symptom.** An instance skipped confirmed commits of an instance with the same prefix, and took over.
- **Cause.** `rewind_state` kept periods that start after the new end, so the next takeover recorded none.
- **Fix.** It removes them.
- **Elsewhere.** The runs of times are now rewound too. `format_version`, node records and consumer owners keep their last values:
  they refer to no position, and were confirmed.
- **Test.** `OmitsPrefixPeriodsAndTimeRunsOfLostBatches` in `tests/unit/recovery/forced_recovery_test.cpp`.
- **Cost.** None.
