# The only upgraded node could fill the log

Found by a model tester (part: branch). Beside nodes of release 0.3, nothing was recycled if that node could not use the store, or found
damage that they cannot see. The primary now relies on their periodic checks in the first case, and uploads the batches again in the second.
`ArchiveCoordinatorTest` shows both. In the first case, recycling has only the protection of those periodic checks.
