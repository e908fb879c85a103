# lead-7: A drill's store passed as the archive of its source

Found by a model tester (part: lead).

**Symptom.** Production archived to the store of a drill and reported no problem.

**Cause.** Nodes ignored that the marker was inherited.

**Fix.** Uploads, verifications and checks reject an inherited marker.

**Test.** `HistoryCopyTest.StoreOfACopyIsNotTheArchiveOfItsSource`.

**Cost.** One request when a node becomes the uploader.
