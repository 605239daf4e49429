# A log could not be written on sectors of over 4 KiB

**Found by** a model testing from outside what the manual page of `open` says of direct access: `field-large-sectors-halt-log`. On XFS with sectors of 16 KiB, the shard halted with `Invalid argument`.

**Cause.** The log took blocks of 4 KiB to be aligned wherever `O_DIRECT` was granted.

**Fix.** A file whose read or write is refused in that way drops `O_DIRECT` and tries again. Durability never rested on that flag, since every write is followed by `fdatasync`. Asking `STATX_DIOALIGN` first would not work before Linux 6.1.

**Test.** `HostLog.AFileGoesThroughThePageCacheIfDirectAccessIsRefused` failed before the fix.

**Cost.** On such a disk the log goes through the page cache. Nothing changes on others.
