# state-2: the limit on writers seemed not to be enforced

**Found by.** A model tester of the fixes of the engine host.

**How it showed.** One process called `open_writer` 34,000 times without an error.

**Cause.** The script counted the calls. An anonymous writer opens even if the primary refuses it, as `client.h` documents, and its commits
report the reason. The primary had admitted 16,384 writers, which is its limit, and a commit of a further one was refused with `overloaded`.
The search for the cause also found [a real bug](../../untracked-writer-opens.md) in the limit on generations, which is fixed.

**Fix.** The script counts the writers that `rwal client list` shows, requires the refusal of a further writer's commit, and still resolves the
earlier unknown commit. The reference says which call gets `overloaded`.

**Test.** `ClientFaultTest.RefusesWritersBeyondGenerationLimitUntilOthersClose`, `WriterSessionsTest` and `state-writer-table-limit-not-enforced`.

**Cost.** None.
