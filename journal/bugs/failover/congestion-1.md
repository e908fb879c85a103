# congestion-1: congestion of all links also replaced the standby

**Found by.** The simulator, in `EachPrimaryContinuesTheBackoffUnderCongestionEverywhere`, after other changes had shifted its one seed.

**How it showed.** After two switchovers that did not help, the primary also replaced its standby for a slow link.

**Cause.** If both links of the standby are slow, the primary does not measure its own link to the spare. That link was as slow.

**Fix.** It measures the link while the backoff of switchovers runs.

**Test.** The same test, now on eight seeds. Of 40 seeds, one had this bug. In four others the backlog after a trial delayed every
acknowledgment by over 1 s, which replaces the standby by another rule. The test counts that cause separately, and allows it once.

**Cost.** In that period, the replacement of a standby with a slow link takes up to 2 s longer.

**Independent check.** A model that did not write the test read it. The exact count of epoch changes is right, and still excludes this bug.
But each seed could have the other replacement, so the test passed if that became the rule. At most four of the eight seeds may now have it.
