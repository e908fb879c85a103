# archive-18: recovery commands trusted a revoked node

It was known from the documentation.

- **Symptom.** `recover`, `restore`, `reinstate`, `etcd rebuild` and `node add` accepted the status of a node whose certificate is revoked.
- **Cause.** Their probes did not load the deny list.
- **Fix.** They do, so such a node counts as silent. A moved member's search for its earlier process still accepts any answer, which can only cause a refusal.
- **Test.** `test_commands_do_not_trust_the_status_of_a_revoked_node`.
- **Cost.** A revoked member that still answers needs `--assume-stopped`.
