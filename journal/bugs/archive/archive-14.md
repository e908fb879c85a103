# One slow link to the store filled the log

Found by a model tester (part: archive).

**Symptom.** The spare uploaded 2 MB/s of 8 MB/s, and commits were refused.

**Cause.** Any transferred byte counted as progress.

**Fix.** If a large backlog of the uploader, the verifier or the checker does not shrink, the primary demotes that node for an hour. Only
one node is demoted at a time, and each further trial takes twice as long.

**Test.** `SlowArchiveLinkTest`.

**Cost.** A store that is slow for all nodes causes a few useless replacements.
