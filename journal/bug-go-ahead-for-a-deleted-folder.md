# `status --copies` gave a go-ahead after a running node's folder was deleted

A model testing the operator's tools from outside found it. Closes `admin-copies-go-ahead-for-deleted-folder`.

A copy goes on writing and syncing the file that it has open, so it stayed current until the scrub missed a file, up to 10 s later. A script that clears one disk after another could take the next meanwhile.

A node now looks for each copy's folder whenever it is asked for its status, and reports the copy as damaged if that is gone or empty. That costs one look into a folder for each copy.
The first form missed a folder whose files alone were deleted (`go-ahead-for-deleted-files`). If only some are, it is still the scrub that notices.
Checking the link count at each sync would also end the acknowledgements at once, but would put a call on every commit, for what is the loss of one disk.

Test: `Trust.NoGoAheadIsGivenOnceARunningNodesFolderIsGone` and `...FilesAreGone`, each seen to fail without the fix.
