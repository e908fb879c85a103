# upgrade-6: An engine that stops during the rolling upgrade cannot start after it

Found by a model tester (upgrades).

**Symptom.** An upgraded primary recorded an idle engine's skipped range, and the engine stopped. Under the next primary, its
start failed with `trimmed`.

**Cause.** That node had saved a snapshot with release 0.3, which drops the ranges.

**Fix.** The primary appends all ranges again whenever a peer connects, as an upgraded node does.

**Test.** `EngineServicesTest.AppendsSkippedRangesAgainForEachNewConnectionOfPeer`.

**Limit.** A primary of 0.3 neither records nor repeats a range, so the changelog says to upgrade such an engine after the nodes.

**Cost.** One checkpoint record for each range and connection of a peer.
