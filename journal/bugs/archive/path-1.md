# path-1: a `&` in the directory of `cluster.toml` broke a relative path in `archive_url`

**Found by.** A model tester, in passing and without a script.

**How it showed.** With `cluster.toml` in `/r&d` and `credentials_file=keys`, the URL was rejected for an unknown parameter. So it was with `ca_file`, and for the working directory of `rwal restore --source`.

**Cause.** `resolve_url_paths` inserted the directory into the query, which had no escape. No other code puts a directory into a query.

**Fix.** `&&` in the query stands for `&`, and the directory is inserted in that form. Earlier releases rejected `&&`, so no valid URL changes its meaning, as it would with `%26`.

**Test.** `ResolvesRelativePathsOfTheArchiveUrl` and `DoubledAmpersandIsPartOfValue`. Both failed without the fix.

**Cost.** None.
