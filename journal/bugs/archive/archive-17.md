# archive-17: relative paths in `archive_url` used the working directory

Found by a model's reading of the configuration code.

- **Symptom.** A node or command that started in another directory did not find `ca_file` or `credentials_file`.
- **Cause.** The URL was passed on as text. All other paths of `cluster.toml` start at its directory, and `file://` must be absolute.
- **Fix.** These two now also start there. Nodes still compare the text as written. `restore --source` stores absolute paths in the marker.
- **Test.** `test_relative_credentials_file_starts_at_the_directory_of_the_configuration`, and `ConfigTest.ResolvesRelativePathsOfTheArchiveUrl`.
- **Cost.** A configuration that relied on the working directory needs an absolute path.
