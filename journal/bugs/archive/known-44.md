# known-44: Crashes left temporary files in the archive

Found by a model tester (part: known).

**Symptom.** They were never removed. It was known from the documentation.

**Cause.** Each lay beside its object, where no later upload looks.

**Fix.** Temporary files are created in the root of the store, and each upload removes those that are an hour old. Those of earlier releases
stay.

**Test.** `FileObjectStoreTest.RemovesOnlyOldTemporaryFiles`.

**Cost.** One listing of the root for each write.
