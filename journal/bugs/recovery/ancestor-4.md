# ancestor-4: the advice to delete an unreadable object understated the loss

Found by a model tester (part: ancestor).

- **Symptom.** `rwal restore` advised deleting an unreadable object to give up its commits. After that, the restore could not reach the intact later
  objects either, and the only copy of the object was gone.
- **Cause.** A restore cannot replay across a lost object. The message of [rollout-3](rollout-3.md) omitted that.
- **Fix.** The message and the manual advise putting the object back from a backup, and say that a deletion can lose all later commits. A restore
  still cannot cross a lost object.
- **Test.** Only the script `ancestor-advised-deletion-blocks-restore`, which deletes the object if the old advice is printed. Default CI does not run it.
- **Cost.** None.
