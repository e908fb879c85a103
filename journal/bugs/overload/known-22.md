# known-22: refusals while the archive shares a full link

Recorded in `separate-machines.md`. It was examined in those records, and not run again, because it needs separate machines.

For 3 s after a failover, one slow link carried both the commits and the verifier's download of a backlog. The commits that exceeded it were
refused explicitly, the refusals ended by themselves, and all audits passed. That is a limit of capacity, and no broken promise.
