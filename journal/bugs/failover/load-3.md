# load-3: a slow spare never replaces a stalled member

A model tester of the core found it. With flushes of 70 ms on the spare, a stall of either member stopped all commits.

**Cause.** A replacement had to flush within a quarter of `failure_timeout`.

**Fix.** That of [core-1](core-1.md): any node that reports no stall for twice `failure_timeout` replaces a stalled member.

**Test.** `LastingFaultTest`, whose disks take up to 150 ms.

**Cost.** See core-1.
