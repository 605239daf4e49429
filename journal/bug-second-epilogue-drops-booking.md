# A second epilogue dropped the next holder's booking

A job was booked while a seat was vacant, with a delay that made it due in the next tenure. A tardy handler then threw in the last holder's epilogue, so a later stage needed a second one. The job was dropped, on record.

## Cause

An epilogue reads nothing from outside its seat, so such messages are judged by the end of the tenure before it, `last_before`. For a second epilogue that is the end of the first, and so all that was sent before then passed for the last holder's.

## Fix

An epilogue's `Tenure` now carries its holder's own last tag. The engine, `verify` and `change` judge what comes from outside the seat by that.

Leaving `last_before` alone in a second epilogue would have needed no new field. But it also says which of the seat's own messages are tardy there, and those of the first epilogue must be.
A record of an earlier format has no such tag and falls back on `last_before`, so it replays as it ran.
