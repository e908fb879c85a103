# load-2: a full client buffer refused a writer that was below its share

**Found by.** A model tester of overload.

**How it showed.** Eight busy writers filled a buffer of 8 MiB. A ninth got no space for a commit of 700 KB, although an equal share is 932 KB.

**Cause.** Each writer left an eighth of what it held free, so only 1/65 of the buffer was.

**Fix.** In a client with several writers, each leaves as much free as it holds, up to the size of the largest commit. The free space is then an
equal share. A reservation for a blocked caller would not help those that cannot block.

**Test.** `WriterSessionTest.BuffersCommitBelowItsShareBesideBusyWriters` and `LetsOnlyWriterUseMostOfTheBuffer`.

**Cost.** Beside other open writers, busy ones leave up to 4.5 MiB free. With a buffer of under 9 MiB, one busy writer gets half instead of 8/9.
