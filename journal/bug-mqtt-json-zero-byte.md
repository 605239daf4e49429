# The bridge read JSON only up to a zero byte

**Found by** a model testing the connectors from outside (`mqtt-json-cut-at-zero-byte`). 1234 in UTF-16 was saved as 1.

**Cause.** The JSON library takes a zero byte for the end, and only `publish` looked for one.

**Fix.** `parse_json` refuses it. The bridge first takes zeros off the very end, which devices in C often send, and which hide nothing.

**Cost.** A device that sends a whole buffer, with rubbish after the terminator, is now `rejected`.

**Test.** `Payload.JsonMayHaveZeroBytesOnlyAtItsEnd`, which failed before.
