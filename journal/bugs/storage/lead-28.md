# lead-28: a freed file system stayed full

Found by a model tester of the leads of other testers.

- **Symptom.** Under steady load, `file_system_full` and the smaller log remained after space was freed.
- **Cause.** Only a completed prewrite clears the flag, and a loaded member with enough space started none.
- **Fix.** It keeps prewriting while the flag is set.
- **Test.** `LoadedMemberRetriesFullFileSystem` in `tests/unit/node/io_size_policy_test.cpp`.
- **Cost.** Small prewrites beside commits while the file system is full.
