# operator-16: a repeated `rwal reinstate` omitted the archive's mark

Found by a model tester of the operator's tools.

- **Symptom.** After one failed write, the repetition exited with 0, and the archive had two current logs.
- **Cause.** A successor counted as ended if only etcd had its mark.
- **Fix.** Every successor without a mark in the archive is checked and marked.
- **Elsewhere.** A second restore uses the same code.
- **Test.** `tests/cluster/test_repeated_commands.py`.
- **Cost.** None.
