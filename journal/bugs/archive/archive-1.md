# archive-1: A copy wrote under an empty mount point

Found by a model tester (part: archive).

**Symptom.** After a remount, a copy called itself complete without 3 of 15 objects.

**Cause.** A job read the marker once for 32 objects, and took any existing key for a good copy.

**Fix.** Each write of a node to a file store reads the marker before and after, and then finds its key. That includes snapshots, index
entries and fork marks. An existing copy is verified.

**Test.** `HistoryCopyTest.RepeatsAWriteToAnEmptyMountPoint`, and the simulator's `fault.archive_unmount`.

**Cost.** Two more small reads for each write to a file store.
