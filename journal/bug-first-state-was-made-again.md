# A tenure's first state was made again with later code or params

**Found by** two models testing the product from outside: `ops7-fresh-tenure-restarts-with-new-code`, `record7-change-begins-waiting-seat-with-later-params` and `ops7-restore-restarts-seat-with-later-params`.

**How it showed.** A seat's `initial` fixed a fee. After an `apply`, a crash, a change or a restore gave the tenure the later fee, and `replay` differed.

**Cause.** A sign-on logged no state. Until the next snapshot, which a backlog can put off for ever, each reader of the log ran `initial` with what it had.

**Fix.** The leader logs the first state of a seat's federate or a spare with its `Tenure` (`order/first_state.cpp`): a whole `Saved`, and for C++ the `NewCode` that loads it. No record is new, and an earlier log is read as before. A checking replay still runs `initial`, and compares.

The other choice was to have each reader make the state from the first tag's code and params. A change and a Python takeover may have neither.

**Tests.** `FirstState.OutlastsNewCodeAndACrashBeforeTheFirstStep` and `IsInTheLogThatAChangeOrARestoreReads`.

**Elsewhere**, by reading. Spares, and a seat that is quarantined at its first step, have the record too. There is none, and the state is still made by whoever reads the log, in three cases: `initial` failed, the process's memory was suspect, or one entry would exceed 240 MiB.

**Cost.** One state in the log for each federate at each sign-on, and a replay makes a C++ instance twice. The history lists a `code` record with each such sign-on.
