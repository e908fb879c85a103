# CI time

A cold `scripts/test` took 1,284 s on 8 cores. Of its CPU minutes, clang-tidy used 49, ASan over 20, the cluster tests 16 and TSan 12.
clang-tidy 19 runs each check over all system headers, so its time follows the number of checks that match every expression.

| Option | clang-tidy's CPU time on three files | Decision |
|---|---|---|
| Remove five checks that duplicate GCC warnings, and one for `assert` | 48 s to 33 s; each of nine alternating pairs gained 23-42% | Kept. GCC reported a sample of each of the five. |
| `-fdelayed-template-parsing` | 37 s to 33 s, in one run | Rejected, since it skips templates that are not instantiated. |
| Huge pages for `malloc` | 37 s to 42 s, in one run | Rejected. |

The linters now also run under `SCHED_IDLE` during the other stages, of which the cluster tests and the model check leave most cores idle.

## clang-tidy 22

Debian 12 also has clang-tidy 22, which skips the declarations of system headers. Each figure is one run on a shared machine.

| Option | CPU time | Decision |
|---|---|---|
| clang-tidy 22 | 48 s to 17 s on three files; 20 minutes on all files | Kept |
| A precompiled header with the standard library, fmt and Boost.PFR | GCC took 34 s without it and 24 s with it, on five files | Not adopted. It takes 7 s and 97 MB for each set of flags, and hides missing includes. |

Version 22 has all enabled checks of version 19, and 17 more are now enabled. Of 15 checks that version 19 triggers on a sample file, it
triggers 14: `bugprone-forward-declaration-namespace` no longer compares with the classes of system headers.

## Unity builds and Clang's sanitizers

Release 0.2 grew from 254 to about 400 sources. At 4.9 s of GCC for each, and four passes over most of them, a cold run would have needed an
estimated 160 CPU minutes. Each figure below is one run on a machine with a load average of 25 to 50.

| Option | CPU time | Decision |
|---|---|---|
| A precompiled header for clang-tidy | 9.9 s to 10.2 s on two files | Rejected |
| Tests at `-O0` instead of `-O2` | 7.6 s to 6.0 s on one file | Rejected: most of the time is in the front end |
| One translation unit for each target, in clang-tidy | 7.7 minutes for all of 0.2; 0.1 took 20 without it | Kept |
| The same under ASan, with GCC 12 | 27.9 minutes | Replaced by the next row |
| The same with Clang 22 | 15.4 minutes | Kept, also for TSan |
| Sanitizer builds and the model check under `SCHED_IDLE`, during the cluster tests | Not measured alone | Kept |

Unity builds had been dismissed because files reuse names in anonymous namespaces. That guess was wrong: five names and the command
registrations collided. The release build still compiles each source of the libraries alone, so it finds their missing includes. Nothing
finds those of `tests/` and `tools/cli`. In a unity build Clang no longer reports unused constants, and it does report unused private fields.

| Stage | CPU minutes |
|---|---|
| Release build (estimated from builds with a partly filled cache) | 27 |
| Unit tests | 1.2 |
| Cluster tests | 27 |
| ASan build | 15.4 |
| ASan tests and 600 seeds | 11 |
| TSan build | 5.2 |
| TSan tests | 0.4 |
| Model check | 1.0 |
| Linters | 7.7 |

The cluster tests leave cores idle, so their wall time, not the sum, now bounds a run on 8 cores.
One simulator test failed under GCC and passed under Clang, so replay a seed with the build that failed.

## Release 0.3

A cold run now keeps 8 cores busy, so its CPU time bounds it. Each figure is one or two runs on a virtual machine whose speed varied
by about 20% between runs.

| Stage, before the changes below | CPU minutes |
|---|---|
| Release build | 36 |
| Cluster and fault tests | 52 |
| ASan build, with tcmalloc | 22 |
| TSan build, with tcmalloc | 8 |
| Sanitizer tests and 600 seeds | 22 |

| Option | CPU time | Decision |
|---|---|---|
| Unity builds for FetchContent and pip | 787 s to 460 s in their two tests | Kept. It also shortens users' installations. |
| tcmalloc for Clang | 71 s to 59 s and 58 s to 50 s, on one target | Kept |
| tcmalloc, or less garbage collection, for GCC | 32 s to 33 s and 31 s, on five files | Rejected |
| `-O0` for TSan, the short unit tests and the unlinked fuzz targets | 65 s to 34 s, on one target under ASan | Kept |
| ASan without stack traces of allocations, and without releasing memory | 19.8 s to 16.1 s for 30 seeds | Kept, with two frames |
| ASan without the detection of use after return | 19.8 s to 11.4 s for 30 seeds | Rejected, because it removes a check |
| One translation unit for each directory of `rwal-next` | 6.7% to 6.3% of the release build | Kept, although it gains less than expected |
| A unity release build, and a pass that only parses each library source | The pass took over 810 s, and compiling those sources 1,480 s | Rejected: little would remain of the gain |
| The same without that pass | An estimated 850 s less | Rejected, because nothing would find missing includes. It is the largest remaining option. |

The sanitizer builds now start before the release build, and ASan's seeds run beside its unit tests. Both fill cores that the last long job left idle.

The target of 1,200 s is missed on that machine. With some of these options a cold run took 1,273 s. With all of them and 65 more tests, it took
1,011 s through the cluster tests, and the sanitizer stages took 314 s in a second call. One test takes up to 118 s under ASan:
`ArchiveLossTest.SearchAndExpiryUseEachRemainingObject`.

## Failures that only a busy machine or more seeds showed

| Symptom | Cause | Fix |
|---|---|---|
| Three tests got answers from paused nodes | `kill` returns before a thread takes SIGSTOP | The harness waits for the state of each thread |
| A Python client crashed at exit, once | OpenSSL's exit handler freed its locks during a client thread's handshake | `OpenSslGuard` around handshakes and certificate loads. Key updates and `SSL_free` have no guard. |
| A reader from a time got `trimmed`, in 1 of 5,000 seeds | A reseeded spare searched its empty log | It answers `unavailable` |
| `recover` failed, in 2 of 5,000 seeds | A damaged archive object after the node's committed batches | A warning in the report |
| Nine commits were `reordered`, once, 300 ms before the test's first failover | Probably the harness. The recorder derived Unix time from two clock reads at its start, and Python's readers read Unix time directly, so a preemption or a clock step offset them. An injected offset of 1.2 ms gave that rule, 2 ms also `stale_end`, and 0.8 ms nothing. The history itself was not kept. | All processes read `CLOCK_MONOTONIC`. A violation names the first answer that showed its lsn. |
| `rwal node add` without a primary still called a node removed, in 22 of 240 runs under load | The test killed both members before that node had received the record that added it | The test waits for the record; none of 240 runs failed |
| An engine host confirmed a read from paused nodes, once | The C++ fixture did not wait for SIGSTOP either | It waits for the state of each thread |

## mold and RELRO

With mold 1.10, one Clang build of `pki_test` did not load: its RELRO segment began 4 bytes before its first writable page, in an unmapped one. That depends only on the size of the code,
so any change can cause it. The Clang presets, which only tests use, link without RELRO. The release build keeps RELRO, and uses the default linker.
