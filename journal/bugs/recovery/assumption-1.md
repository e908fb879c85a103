# assumption-1: old nodes that started during a restore confirmed the same lsns

Found by a model tester (part: assumption).

- **Symptom.** Two members started after a restore at another site had probed them, and before it marked the archive. Both logs confirmed different
  commits at lsn 2. The manual excluded that case as an assumption.
- **Cause.** The commands probed the old nodes only before the marks.
- **Fix.** `rwal restore`, `recover` and `reinstate` probe again after the marks, and before they create a log. A node listens before it reads the
  mark, so it either finds the mark or answers. A restore also checks the end of the archive again.
- **Test.** `test_restore_fails_if_the_old_nodes_start_before_the_archive_has_the_mark`.
- **Cost.** Up to 4 s more if an old node is silent. After such a failure the old log stays marked until `rwal reinstate`, as the error says.
