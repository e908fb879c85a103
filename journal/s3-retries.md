# S3 retries

## Problem

Release 0.1 sent each S3 request once. One 503 aborted a restore, and one unanswered listing stopped archiving for 30 s,
while a 4 GB log holds about 20 s of a tournament.

## Stalled requests

Each upload and its verification make several requests in sequence, so a stalled request delays all later objects.

| Option | Result |
|---|---|
| Abort after a fixed 2 s, Amazon's guideline for small requests | Not built. Estimate: a tournament makes 12 objects a second, with at least one sequential request each. If 5% stall, that is 1.2 s of waiting per second. |
| Abort after a measured threshold | Not built. A server that becomes slower loses each attempt until the threshold has grown; SeaweedFS delays its first PUT by 13 s. |
| Start a second attempt after a measured threshold, and keep the first | Chosen. A wrong threshold costs a duplicate transfer, never a failure. |

Duplicates are safe because each PUT is conditional and has the same bytes: the loser gets 409, which is retried, or
412, after which the stored bytes are compared.

One run of `benchmarks/run s3-faults s3-faults-baseline --rate 4000 --duration 30 --connections 2 --set log_budget=256MiB
--set failure_timeout=1s`, with an unoptimized build on an overloaded machine:

| Measure | 5% faults | No faults |
|---|---|---|
| Requests | 471 | 446 |
| Injected faults | 30 | 0 |
| Refused commits | 0 | 0 |
| Most unarchived history | 8.5 s | 8.9 s |
| `rwal verify` | 1.2 s | 0.9 s |
| `rwal restore` | 3.6 s | 1.1 s |

### A stalled attempt and quick failures

The test with random faults failed once in five runs, with `attempt_count=4`. Its seeded sequence has the faults `drop_response`, `truncate_response`, `InternalError`
and `drop_request` in a row, and that time one request got them all. The threshold doubled whenever any attempt was running, so the attempts started at 0, 2, 4 and 8 s,
and the fifth would have been after the 20 s. It now doubles only if the latest attempt has stalled. A new test gives one request that sequence.

## Checksum

The first choice was `x-amz-checksum-sha256`, which is free because the signature needs that hash. It was wrong: when the
test proxy corrupted a PUT, SeaweedFS 4.18 stored the corrupt body, and the key was then blocked for good. It rejects the
same PUT with `Content-MD5`, which Object Lock accepts too. MD5 ran at 549 MB/s here, so 195 MB/s of incompressible
commits cost the uploader 0.36 cores.

Release 0.3 sends `x-amz-checksum-crc32c` with every PUT, because FIPS mode has no MD5. A data object has neither MD5 nor a signed
SHA-256: a second node verifies it, and a damaged one is uploaded again under another key. The other objects have only one possible
key, so they keep both where the policy permits.

## Names

Each retry made libcurl look the endpoint up again, and the 5 s that the resolver waits for a silent nameserver equal the connect
timeout. Requests now take their addresses from the resolver that nodes and etcd use.

## Credentials

The file is read for each attempt, which costs less than the request and needs no watch or signal. A file that is missing
or half written must not stop archiving, so the last valid credentials stay in use. If the server rejects them, the
error also says why the file is unusable.

Boost's INI parser rejects repeated sections and keys and the delimiter `:`, and keeps a comment as part of its value. The AWS CLI
and the SDKs also differ from each other, so 30 lines of our own parse the union of their syntax.
