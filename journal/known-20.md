# known-20: any write certificate takes a writer name (open)

**Found by.** A model tester of the recorded bugs.

**How it showed.** A second application with its own certificate fenced the engine and advanced its consumer.

**Cause.** Writer names have no owner.

**Fix.** None was implemented. The first takeover by an engine's second instance, with its own certificate, is the same request from an
equally unknown certificate. Telling them apart needs a list of certificates for each name that an operator maintains. Enforcing an empty
list would stop the takeovers of engines that follow the manual of 0.3.

**Test.** `known-other-certificate-takes-writer-and-consumer` in `tests/reproductions` still shows it.
