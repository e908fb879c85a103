# known-14: a proof by time omits a run after its token

Found by a model tester (part: known), from the documentation. It was examined in the code, and not reproduced.

The time is reset after a token was taken, and a forger removes the new run from the store. A proof by time then prints only the earlier run.
That is no bug of the proof, which promises the commits of every run that the token covers. No fix is possible: the forged store can equal,
byte for byte, the honest store at the time of the token. A later token detects the removal.
