# client-22: Python discarded an interrupt while an object closed

**Found by.** A model tester of the clients.

**Symptom.** A third of all `KeyboardInterrupt`s were ignored in a loop that dropped readers.

**Cause.** The finalizer was Python code, whose exceptions the interpreter ignores.

**Fix.** The finalizer is one call of a C function, in which no signal handler runs. A dropped writer uses `rwal_detach_writer`.
Completion queues had the same mistake.

**Test.** `test_dropping_a_resource_runs_no_code_that_a_signal_could_interrupt`.

**Cost.** None.
