# trust-2: one endpoint's rejection hides the failures of the others

**Found by.** A model developer, by reading.

**How it showed.** If one etcd endpoint answered with the status 403, as a proxy can, and the others were down, the error said only that etcd had rejected the request.

**Cause.** `describe_failure` returned the first rejection, without its endpoint.

**Fix.** The error lists each endpoint with its own failure. Its code is unchanged.

**Test.** `RejectionByOneEndpointNamesAllEndpoints`.

**Cost.** None.
