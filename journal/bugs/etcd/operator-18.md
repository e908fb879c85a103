# operator-18: `etcd rebuild` called a stale record current

Found by a model tester of the operator's tools.

- **Symptom.** With one outdated node answering, the command exited with 0 and changed nothing.
- **Cause.** It compared the record before it counted the witnesses.
- **Fix.** A record is current only with enough witnesses, or with both members of its epoch unfenced.
- **Test.** `CallsRecordCurrentOnlyWithEnoughWitnesses` in `tests/unit/recovery/node_survey_test.cpp`.
- **Cost.** None.
