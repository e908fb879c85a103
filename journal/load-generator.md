# Load generator

**Problem.** The generator must verify every byte of millions of commits per second, for 30 minutes, on the nodes' own
machine, without adding to the latency that it measures.

**Verification state.** A table of all commits would take gigabytes (450 million rows in a soak at 250,000/s), so it was
not built. A commit's key is its writer and its arrival time, and its payload is a function of that key. The reader
therefore needs nothing from the writers, and an outcome callback captures 16 bytes, which `std::function` stores without
allocating. One collector thread matches confirmations with observations by lsn and drops each matched pair. Refusals
need no memory: a commit that is read but never confirmed is the violation.

**Readers.** The first version had one reader, on the guess that it would cost under 250 ns per commit. That was wrong.
`perf record` over 2 million commits (`--rate 500000 --connections 2`, on 8 virtual cores with a load average of 12) gave:

| Threads | CPU time per commit |
|---|---|
| Generators, including their sleeps and `submit_commit` | 1,500 ns, of which the payload is about 260 ns |
| Network threads of all clients | 1,800 ns |
| Reader | 640 ns: payload 220, decoding 190, comparison 70 |
| Collector | 220 ns |

One reader thus ends near 1.5 million commits/s. Passing commits to worker threads would leave the decoding and the
socket on one thread each, so several readers now read alternating stripes of 65,536 lsns. Up to 1 million commits/s
there is still one reader, and `reader_lag_ms` is that of an ordinary tail reader. The collector is the next serial
limit, at about 4.5 million commits/s by this profile. That rate has not been run.

**Pacing.** Spinning would take a core for each generator from the nodes. A generator sleeps with a timer slack of 1 ns,
for at least 20 us, and then submits all arrivals that are due. The delay counts as latency and is reported as
`submit_delay_ms`. Its median was 0.04 ms at 40,000/s and 0.03 ms at 250,000/s, at a load average of 5.
