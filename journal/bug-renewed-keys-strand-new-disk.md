# After the keys were renewed, a new disk could not get applied code

**Found by** a model testing the operator's tools from outside (`operator-renewed-keys-strand-new-disk`).

Nodes offer applied code under the signature that it came with. Once that certificate was withdrawn, a new disk refused the code, and its node exited at each start. Applying the file again did nothing, since `apply` signed only what was new or what a running copy lacked.

An `apply` with no edit now looks at what each node offers of the file's modules, and signs the operator's own files again where the signature is no longer valid.

**Cost:** with certificates, such an `apply` downloads the applied modules from each node.

**Test:** `applied_code_reaches_a_new_disk_after_its_signers_key_is_withdrawn`, which fails without the fix.

**A second fix** is for earlier code that only a backlog or a silent vehicle needs (`renewed-keys-strand-backlog`). The operator's file no longer has that, and a withdrawn signature is no evidence, since its key may have been stolen. Signing what the nodes keep took every node to agree, which the new disk cannot.

An `apply` with no edit now signs any code that a copy says it lacks, if the shard's other copies keep the same files. There must be at least two, so that no one node can have code of its making signed.

**Its test** is `the_code_of_a_backlog_reaches_a_new_disk_after_its_signers_key_is_withdrawn`.

**Its cost.** It takes one more `apply` after the disk is replaced, which lasts 2 s longer for each module. A shard with two copies still needs `code/NAME` copied. Signing ahead of the loss would need the leaders to report their backlogs' code, which is a change of the protocol.
