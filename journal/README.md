# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Files describe the code of their time.
[`bugs/SUBJECT/ID.md`](bugs) has a note on each bug, and `tests/reproductions/cases.toml` names its scripts.

## Many logs

- [Where the time goes under the platform load](handler-cost.md)
- [The cache misses of the commit path](cache-misses.md)
- [Small batches share blocks of memory](batch-arena.md)
- [The catalog, placement and moves](catalog.md)
- [Moves that do not delay commits](paced-moves.md)
- [Channels on shared sockets](channels.md)
- [Fewer and cheaper messages for many logs](cheap-messages.md)
- [Paced rounds and the cost of sockets](paced-rounds.md)
- [Pacing the background loops](background-loops.md)
- [Sockets, turns and cores under the platform load](transport-costs.md)
- [One client runtime for many logs](cluster-client.md)
- [The client's rounds under the platform load](client-rounds.md)
- [Standing leases](standing-leases.md)
- [One memory budget for a node](memory-budget.md)

## Commit path and speed

- [Bytes on other threads](io-threads.md)
- [The limits of one log](one-log-limits.md)
- [Copies, staged flushes and stalls of one log](one-log-copies-and-stalls.md)
- [Commit latency](commit-latency.md)
- [Trade-offs of the commit path](commit-path-trade-offs.md)
- [The commit path with libssl](commit-path.md)
- [Event loops](event-loop.md)
- [Latency breakdown](latency-breakdown.md)
- [Threads of a node](network-threads.md)
- [Wake-ups and polling](wake-ups.md)
- [The cost of TLS](tls-cost.md)
- [Limits of saturation, replay and reader lag](throughput-limits.md)
- [Resident memory of a node](memory.md)
- [Who feeds the spare](spare-feed.md)
- [Overload with short timeouts](deadline-overload.md)
- [Shares per client](client-shares.md)
- [Recovery with many handshakes](handshakes.md)
- [Replay beside commits](replay.md)

## Failover and health

- [Batched epoch changes](batched-epoch-changes.md)
- [The tail of the key number](key-number-tail.md)
- [The phases of a failover of many logs](failover-phases.md)
- [Selecting the pair](pair-selection.md)
- [Protocol model](protocol-model.md)
- [The model's nine bugs in the C++ code](seeded-bugs.md)
- [The failover gap and the slowest commit](failover-gap.md)
- [Catch-up while commits wait](catch-up.md)
- [Derived suspicion](derived-suspicion.md)
- [Storms of epoch changes](epoch-change-storms.md)
- [Health for each node, and idle logs](idle-logs.md)
- [Progress ticks, and what grows with 10,000 logs](progress-ticks.md)
- [Slow links](slow-links.md)
- [Links that barely carry the load](saturated-links.md)
- [True health](true-health.md)
- [Two standbys](two-standbys.md)
- [Checking etcd, and rebuilding its record](etcd-checks.md)
- [Requests to etcd](etcd-requests.md)
- [Timeouts and retries](timeouts-and-retries.md)
- [Structure of the node](node-structure.md)

## Storage and retention

- [The volume and its journal](volume.md)
- [Sharing a volume's space](volume-space.md)
- [Keeping the volume's flushes short](volume-flushes.md)
- [Preparing a flush during the previous sync](volume-overlap.md)
- [Moving the initial log into the volume](initial-log-migration.md)
- [Prewriting under load](prewriting.md)
- [Flushes on a real disk](real-disk.md)
- [Retention and reserved space](retention.md)
- [A full file system](full-file-system.md)
- [No state without an exit](limit-exits.md)
- [Formats that can change](format-versions.md)

## Clients

- [Certificate files, and the role `consume`](certificate-identities.md)
- [A checkpoint names its log](checkpoint-log-id.md)
- [A checkpoint request without a consumer, and the guide's certificate](status-corrections.md)
- [Client library](client-library.md)
- [Clients for Java and Go](java-and-go.md)
- [Clients that survive interruption](client-interruption.md)
- [Exactly-once commits across failover](writer-generations.md)
- [The limit on runs expired the outcome of a writer with one commit in flight](outcome-runs.md)
- [A writer's open was neither tracked nor recorded](untracked-writer-opens.md)
- [Requests that apply at most once](requests-at-most-once.md)
- [Bad input](bad-input.md)
- [Commands that did not do what they reported](reported-effects.md)
- [Reloading certificates](certificate-reloading.md)

## Engines

- [An engine's prefix changes only on request](engine-prefix.md)
- [The wallet's rule for ids](wallet-ids.md)
- [The engine host](engine-host.md)
- [The engine host as a state machine](engine-core.md)
- [Reads, groups and waiting threads in the engine host](engine-calls.md)
- [Takeover driven by the log](engine-takeover.md)
- [Discovery and monitoring of engines](engine-discovery.md)
- [Checks of the engine host on a running cluster](engine-host-checks.md)
- [Wallet checkpoints and the id window](wallet-checkpoints.md)
- [The networked wallet](wallet-server.md)

## Archive and evidence

- [Paging of listings](s3-paging.md)
- [Archive layout and upload](archive.md)
- [Archive format 2](archive-format-2.md)
- [The archive as a pipeline](archive-pipeline.md)
- [Commit latency beside the archive](archive-latency.md)
- [S3 retries](s3-retries.md)
- [Proofs that do not trust the store](proofs.md)
- [The archive of many logs](many-log-archive.md)
- [Guards of the expiry](guarded-expiry.md)
- [Commit times and restore points](commit-times.md)
- [Times from a majority of clocks, and searches across runs](majority-time.md)

## Recovery and branches

- [`rwal recover`, and what the storage tests found](offline-recovery.md)
- [Recovering one log among many](one-log-recovery.md)
- [Ending the old log, the loss bound, and copied directories](one-history.md)
- [Positions belong to a branch](branch-positions.md)
- [A copy owns its history](history-ownership.md)

## Measurements

- [Baseline](baseline.md)
- [Measurements of 0.2](measurements-0.2.md)
- [Measurements of release 0.3](measurements-0.3.md)
- [Figures that the performance page had before release 0.5](measurements-0.4.md)
- [Measurements of release 0.5](measurements-0.5.md)
- [The cost of the correctness fixes](cost-of-fixes.md)
- [Targets of the fault benchmarks](fault-targets.md)
- [Scale-out on separate machines](scale-out.md)
- [What limits a log on separate machines](separate-machines.md)
- [Release 0.5 on separate machines](separate-machines-0.5.md)
- [Load generator](load-generator.md)

## Tests

- [The deterministic simulator](simulator.md)
- [Unequal disks, lasting faults and unhelpful consumers in random seeds](simulator-lasting-faults.md)
- [The three open seeds of 0.2, and the weakened checks](open-seeds.md)
- [Fault tests](fault-tests.md)
- [One test harness and one benchmark front end](one-harness.md)
- [CI time](ci-time.md)
- [Independent check of changed tests](changed-tests.md)
- [Independent check of the tests changed since release 0.4](changed-tests-0.5.md)
- [The test of each wrong answer of 0.2](wrong-answer-tests.md)
- [The promise check of release 0.1](promise-check-0.1.md)
- [The promise check of release 0.2](promise-check-0.2.md)
- [The promise check of release 0.3](promise-check.md)
- [The promise check of many logs](promise-check-0.5.md)
- [The manual of release 0.5, followed by a new user](manual-check-0.5.md)
- [Mechanisms in detail, moved out of the manual](mechanisms.md)
- [Design review](design-review.md)
- [The test of a full link failed on a quarter of all seeds](full-link-test.md)
- [An expiry test failed now and then, because the S3 server stalled uploads after its start](s3-server-warm-up.md)
- [The test of both verifiers sometimes had no gap](verifier-gap-test.md)
