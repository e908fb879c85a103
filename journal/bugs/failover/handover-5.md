# handover-5: commits fail while the standby replaces a full primary that still confirmed them (open)

**Found by.** A model tester (handover). The second fix of [quorum-2](quorum-2.md) caused it.

**How it shows.** The primary's file system is full, but its smaller log has room. It does not reach the spare, which has missed 45 MB and
writes 4 MB/s. The standby takes over, and 58 to 210 commits with a timeout of 3 s are refused during the catch-up. Nothing is lost.

**Cause.** `FailoverPolicy::propose_unrequested_takeover` does not consider the spare's lag.

**Not fixed.** No fix was tried, because it was found too late to test a change of the failover policy. A candidate is to require a small lag
unless the primary refuses commits with `log_full`. The fix of quorum-2 stays: this pause ends by itself, and that refusal did not.

**Test.** `handover-takeover-waits-for-lagging-spare` in `tests/reproductions`, as an expected failure.
