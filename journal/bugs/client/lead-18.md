# lead-18: a resubmitting callback overflowed the stack

**Found by.** A model tester of the other testers' leads.

**Symptom.** SIGSEGV in a program that submits again after `overloaded`.

**Cause.** A full buffer called the new callback on the same stack, while that thread could release no space.

**Fix.** The refusal of a commit that a refusal's callback submits is reported by the network thread, 1 ms later. This also covers
`refuses_when_buffer_full` on an application's thread.

**Test.** `ClientTest.CallbackCanResubmitUntilTheBufferHasSpace`.

**Cost.** None.
