# branch-8: One unreadable object filled the log

Found by a model tester (part: branch).

- **Symptom.** The store answered each request for one live object with status 500. Nothing was recycled until an operator deleted the object.
- **Cause.** The check before recycling could not tell that from an outage.
- **Fix.** The stores mark status 500 and EIO as an unreadable object. The jobs on live batches treat it as damaged if another data object is
  readable, so it is uploaded again under another key. Readers prefer that upload. A recycled object that is unreadable is still no loss,
  because it may return.
- **Test.** `UnreadableObjectTest`, and `test_status_500_for_every_attempt_identifies_an_unreadable_object`.
- **Cost.** After ten attempts with status 500, a process makes only one for that key, until it gets another answer.
- **Limits.** Status 503 and 403 still count as an outage. `rwal verify` names the unreadable object and fails until it is deleted.
