# Structure of the node

**Problem.** The simulator must run the code that is measured, and the commit path must have few thread wake-ups: the
peers' README gives a loopback round trip of 30 µs, and `minimal`, which hops between four threads, is 0.5 ms above the
roofline of 1.0 ms.

Options, compared on paper before any code existed:

| Option | Wake-ups between socket and shipping | Why not |
|---|---|---|
| One thread for everything | 0 | Receive, copy and two sends per byte were estimated at 1.1 GB/s, below the 1.6 GB/s that the saturation target needs |
| Network threads that queue to a core thread | 2 | Each costs latency and CPU, twice per commit |
| Network threads that call one state machine under a mutex | 0 | Chosen. Checksums and system calls stay outside the mutex |

The store is blocking code over a file system interface rather than a second state machine: the simulator can crash it
at any file operation, and the code reads top to bottom.

Control work (policy, heartbeats, archive, repair) runs only after a group of events that held something other than
commits, batches and acknowledgments.

Measurement later reversed the threading choice: see commit-latency.md.

## Routing and status

`MessageRouter` and `StatusReporter` had grown to 16 references each. Passing them one context object would have shortened the
constructors and hidden the dependencies. They are instead split by job: routers for connections, peers, clients and requests, and reporters
for the cluster, commits and storage. None takes more than 8. The parts of the status do not register themselves as problem sources do,
because the order of problems would then depend on the order of construction.
