# marker-5: two overlapping restores created two logs that both confirmed commits

Found by a model tester (part: marker).

- **Symptom.** Two restores with different `log_name`s or etcd clusters started 1 s apart. Both exited with 0, and both logs confirmed different
  commits at lsn 2.
- **Cause.** A command read the old log's marks, probed its nodes for seconds, and then appended its own mark after whichever marks existed by then.
- **Fix.** The mark is a compare-and-swap: it gets the number after the one that was read, and the store refuses an existing key. A successor whose
  command has not finished is marked too, even before it has a marker, and the addresses in its marker are probed before and after that mark. Its
  nodes read the mark before they start.
- **Elsewhere.** `rwal recover` and `rwal reinstate` write their marks in the same way. A repeated `rwal recover` ignored a restore that followed its
  first attempt, and now refuses. The loss of an earlier mark made every later one fail.
- **Test.** `test_only_one_of_two_overlapping_restores_with_different_log_names_succeeds` and
  `SupersessionMarkTest.AppendsAMarkAfterTheLossOfAnEarlierOne`.
- **Cost.** A few more requests. Repeating a failed restore takes up to 8 s longer if the new machines are silent.
