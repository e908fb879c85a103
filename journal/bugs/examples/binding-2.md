# binding-2: the RocksDB example committed a batch that `DB::Write` rejects, and no instance started again

**Found by.** A model tester of the bindings and connectors.

**How it showed.** A program without a `merge_operator` passed a batch with a `Merge` to `write_batch`. The log confirmed it, and each instance
then failed at that commit.

**Cause.** `write_batch` is static, and validated the batch without the database's options.

**Fix.** It gets the engine from the new `EngineHost::get_engine`, so its callers need no change. It refuses a `Merge` without an operator, and
a `DeleteRange` with a table format that lacks it, before the commit.

**Test.** `RocksDbEngineTest.RefusesExactlyTheOperationsThatItsDatabaseRejects` compares the check with `DB::Write`. Only the script covers
the call from `write_batch`.

**Cost.** None. The example now needs RTTI.
