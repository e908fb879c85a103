# known-21: clients accept revoked nodes

**Found by.** A model tester of the recorded bugs.

**How it showed.** A client whose deny list named all nodes accepted their confirmation.

**Cause.** Only nodes and the wallet read `deny_list_file`.

**Fix.** `ClientOptions::deny_list_file` comes from the configuration file in all bindings, and a thread reads it every 500 ms.
A revoked control connection stays open for 30 s without I/O, because the primary would take its close for the crash of a lease holder.
The status probes of the recovery commands do not apply the list.

**Test.** `test_client_rejects_the_nodes_of_its_own_deny_list`, and `TlsTest.RevokedServerDoesNotSeeTheEndOfAControlConnectionBeforeTheNextOne`.

**Cost.** C++ programs must be rebuilt, and client machines need the file. Each network thread with a deny list has a further thread.
