# Protocol model

## Problem

The first model treated each compare-and-swap as one atomic step, started in an active epoch, and had no readers and no stop
rules. The code has all four, and the check must still fit in about a minute.

## Decisions

- **One verifier for all seeded bugs.** Compiling takes longer than finding most bugs, so the bug is an environment
  variable. Three searches of 7.9, 4.5 and 2.4 million states and 14 bugs take 33 s on two cores.
- **Any node may be the candidate.** The code lets only members become candidates, and modelling that halves the
  three-epoch search (1.16 against 2.36 million states). But the bug that ranks logs by length alone was then not found.
  The restriction is policy, so safety must not depend on it.
- **Stop rules must not hide bugs.** A first version let a candidate see every node's commit position. Three seeded bugs
  then only stopped a node instead of losing data. A real candidate may not have heard from a peer, so that stop is now
  optional, and a seeded bug counts only if it gives a wrong answer.
- **Stop rules are checked in both directions.** With at most one lost disk none may apply. With two, they must still
  protect earlier epochs and every entry that a node knows to be committed.

One larger search (three epochs, one append, one restart that may lose the disk) passed: 50.4 million states in 195 s.

Wrong guess: that two epochs would expose a change of standby after the activation request. The wrong membership does harm
only when a third epoch selects a log from it.
