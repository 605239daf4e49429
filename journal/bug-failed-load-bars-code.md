# One failed load barred code from a node until it restarted

**Found by** a model testing disk faults from outside, as `one-failed-load-bars-code`.

After one failed read, each further `apply` of that module was refused with the same words.

**Cause.** A node took any failure to load for a fault of the code, and never tried again.

**Fix.** It forgets the failure whenever the code is brought again. `deployments.code_that_once_failed_to_load_can_be_applied_again` shows it. Trying by a timer was rejected, since each try runs the module's constructors or top level.

**Cost.** None. Earlier code that only a backlog needs is still tried once in each process, so `LACKS THE CODE` then takes a restart.
