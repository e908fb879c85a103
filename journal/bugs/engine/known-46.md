# known-46: Two processes with one instance name release each other's commits

Found by a model tester (known issues).

**Symptom.** The paused follower ended with `trimmed`, so nothing took over.

**Cause.** The primary only reported the duplicate.

**Fix.** The primary admits one process for each name, and `start` waits for that before it touches the consumer. A second
process is refused as soon as the first proves alive, and admitted once the first is overdue. If the first then resumes, it
is refused.

**Test.** `EngineHostTest.RefusesSecondHostWithNameOfRunningInstance`,
`EngineServicesTest.RefusesPausedInstanceAfterAnotherProcessHasItsName`.

**Cost.** After the loss of a machine, a start under its name waits for its `lease_timeout`, and at least 1 s.
