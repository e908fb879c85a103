# remainder-2: commands ignored the objects after the last index key

Found by a model tester (part: remainder).

- **Symptom.** On a copy of the store without its newest empty objects, `restore --source` omitted intact commits, and `verify` missed damage. Both exited with 0.
- **Cause.** Only index keys determined the end of the history, and only a restore that ends the log could add them.
- **Fix.** The commands that read an archive without a cluster follow the digest chain through the later data objects, without a write.
  A damaged next object is an error. Objects of release 0.1 have no links, so `restore --source` refuses to omit them without `--to-lsn`, and `verify` ends before them.
  `rwal inspect` and the check of `rwal init` include these objects too.
- **Test.** `test_commands_include_the_last_objects_without_index_keys`.
- **Cost.** One listing for each command, and one for each search that finds no index key.
