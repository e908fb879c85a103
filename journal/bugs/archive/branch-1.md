# A slow checker filled the log

Found by a model tester (part: branch). One node downloaded at 300 kB/s, and each byte restarted its timeout as the checker. The trials of
[archive-14](archive-14.md) also cover the backlog of the checker. `SlowArchiveLinkTest` shows it.
