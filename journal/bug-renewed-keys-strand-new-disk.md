# After the keys were renewed, a new disk could not get applied code

**Found by** a model testing the operator's tools from outside (`operator-renewed-keys-strand-new-disk`).

Nodes offer applied code under the signature that it came with. Once that certificate was withdrawn, a new disk refused the code, and its node exited at each start. Applying the file again did nothing, since `apply` signed only what was new or what a running copy lacked.

An `apply` with no edit now looks at what each node offers of the file's modules, and signs the operator's own files again where the signature is no longer valid.

**Cost:** with certificates, such an `apply` downloads the applied modules from each node.

**Test:** `applied_code_reaches_a_new_disk_after_its_signers_key_is_withdrawn`, which fails without the fix.

**Open:** earlier code that only a backlog or a silent vehicle needs (`renewed-keys-strand-backlog`). The finder's script has such a vehicle, so there the node now starts but still lacks that code. The operator's file no longer has it. Signing what the nodes have takes every node to agree, and the new disk cannot. A withdrawn signature is no evidence, since its key may have been stolen. No fix was built. One would have the leaders report the code of their backlogs, so that `apply` can sign it and `status --copies` can object before a disk is replaced.
