# Paging of listings

Found by reading. The reference of `ListObjectVersions` says that `NextKeyMarker` and `NextVersionIdMarker` name "the first key not returned" and its version, and
that the next request passes both. We passed only the key, and dropped entries up to it, so a server that follows that wording lost one key on each page.

| Listing | Fault | Now |
|---|---|---|
| Versions of a prefix | No version marker. The markers were compared as keys. | Both markers, as opaque values |
| Versions of one key | Failed beyond one page | The same loop |
| `ListObjectsV2` | Repeated the request forever if a truncated page had no token | An error |
| Size of a cold object | Took an empty, truncated page for an absent object | The same loop |
| `list_matching_keys`, `list_directories`, the inherited store | None. They rely on `list_keys` returning a short result only at the end. | Unchanged |
| etcd's range of records | None. It pages by the last key, with a limit. | Unchanged |

`S3PagingTest` has a server with that wording, and pages of two entries. No test has run against Amazon's service.
