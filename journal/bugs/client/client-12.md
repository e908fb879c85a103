# client-12: after an interrupt, a named Python writer skipped a commit

**Found by.** A model tester of the clients.

**Symptom.** A dependent commit was confirmed without the interrupted one.

**Cause.** Only the last step of the submission set the barrier that refuses later commits.

**Fix.** `commit_records`, `commit_all` and asyncio's `submit_commit` set it for an interruption at any step before the
submission. An exception before a call's first statement is one before the call.

**Test.** `test_interruption_before_submission_refuses_successors` in `tests/cluster/test_python_interruption.py`.

**Cost.** None.
