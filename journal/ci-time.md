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

## clang-tidy 22

Debian 12 also has clang-tidy 22, which skips the declarations of system headers. Each figure is one run on a shared machine.

| Option | CPU time | Decision |
|---|---|---|
| clang-tidy 22 | 48 s to 17 s on three files; 20 minutes on all files | Kept |
| A precompiled header with the standard library, fmt and Boost.PFR | GCC took 34 s without it and 24 s with it, on five files | Not adopted. It takes 7 s and 97 MB for each set of flags, and hides missing includes. |

Version 22 has all enabled checks of version 19, and 17 more are now enabled. Of 15 checks that version 19 triggers on a sample file, it
triggers 14: `bugprone-forward-declaration-namespace` no longer compares with the classes of system headers.
