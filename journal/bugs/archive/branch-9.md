# branch-9: Status advised waiting for a failed check

Found by a model tester (part: branch). The advice of `log_full` considered only the progress of uploads. It now also names the remedies if the
check before recycling has failed or is overdue. `ArchiveCoordinatorTest.DoesNotAdviseWaitingWhileTheCheckIsStalled` shows it, and
`RecyclingCheckTest.DoesNotAdviseWaitingInAnOutageOfTheChecks` and `...OfTheStore` on a simulated cluster.
