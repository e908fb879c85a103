# A writer's open was neither tracked nor recorded

A model found this while it added a test of `max_generation_count`. No release has the bug.

- **Symptoms.** A delayed copy of an open fenced a later holder of the name, awaited outcomes expired, and no open was refused at the limit.
- **Cause.** Commit 36d55d9 removed `add_generation` and the open's `RequestRecord` from `WriterService::append_open_record`.
- **Fix.** Both are restored. That commit removed no other line in `src/` that was added after release 0.3.
- **Tests.** In `ClientFaultTest`, `IgnoresOpenThatArrivesAfterItsLaterCopy`, `KeepsEmptyGenerationsOfConnectedWriters` and
  `RefusesWritersBeyondGenerationLimitUntilOthersClose` fail without the fix.
