# CI time

A cold `scripts/test` took 1,284 s on 8 cores. Of its CPU minutes, clang-tidy used 49, ASan over 20, the cluster tests 16 and TSan 12.
clang-tidy 19 runs each check over all system headers, so its time follows the number of checks that match every expression.

| Option | clang-tidy's CPU time on three files | Decision |
|---|---|---|
| Remove five checks that duplicate GCC warnings, and one for `assert` | 48 s to 33 s; each of nine alternating pairs gained 23-42% | Kept. GCC reported a sample of each of the five. |
| `-fdelayed-template-parsing` | 37 s to 33 s, in one run | Rejected, since it skips templates that are not instantiated. |
| Huge pages for `malloc` | 37 s to 42 s, in one run | Rejected. |

The linters now also run under `SCHED_IDLE` during the other stages, of which the cluster tests and the model check leave most cores idle.
Unity builds were not tried: the files of a directory reuse names in anonymous namespaces.
