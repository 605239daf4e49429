# A paused broker passed on every command of its pause

**Found by** reading, and shown by a model testing the connectors from outside (`held-command-reaches-device`). A command with a deadline of 5 s reached its device 8 s old.

**Cause.** The bridge wrote commands into a socket that nobody read. MQTT's expiry starts only when the broker reads them.

**Fix.** Before each burst the bridge waits for the answer to a ping, and judges the commands after that. So a broker that is paused or cut off is given at most one burst, and only if that begins within a round trip of its answer.

**Cost.** A round trip to the broker for each burst. With a broker 20 ms away, deadlines need 20 ms more.

**That burst, and the way from the broker to the device, cannot be mended here** (`command-held-after-ping`). Whatever packet releases a command, the bridge has sent it in time, and the line or the broker may then hold it for any time.
QoS 2 only makes PUBREL that packet. To reset the connection recalls nothing that has arrived. Only the device sees the delay, so it must check `expires_unix_ms`.

**Test.** `OutgoingFaults.APausedBrokerIsGivenNoCommand`, which failed before.
