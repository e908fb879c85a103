# known-37: commands without a token trust the store

Found by a model tester (part: known), from the documentation. It was examined in the code, and not reproduced.

Without a token there is no evidence outside the store. A forger can rewrite the batches and their digests as well as a header, so no check can
detect the change. After an expiry or a gap, the batches that set the metadata no longer exist. A restore with a token then takes it from a
snapshot, and prints that the token does not cover it. A proof of that snapshot would need its digest in the log, which is not implemented.
