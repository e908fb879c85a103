# stress-9: clients with large commits close each other's connections

A model tester of limits and stress let 80 clients send 1 MiB each over 100 Mbit/s. 257 MB were sent, and 44 commits were
confirmed.

**Cause.** At the limit on partial frames, a new frame displaced the one that was read least recently, although it advanced. Its
sender started again, and displaced the next.

**Fix.** Only a stalled frame is displaced: one that is silent for 1 s, or slower than 16 KiB/s. Otherwise the large frame with
the fewest received bytes gets `overloaded`, and its client retries.

**Test.** `TransportTest.NewPartialFrameDoesNotDisplaceAdvancingOne`.

**Cost.** Stopped clients can delay a large commit by 1 s.
