# A client whose clock was days behind could not connect

**Found by** a model testing from outside. With its clock three days back, `publish` said that its keys were "not valid by the trusted.pem beside it: CRL is not yet valid". The manual says that a vehicle's clock may be wrong, and one that boots in 1970 is always past the day by which certificates were backdated.

**Fix.** No start is heeded, of a certificate or of a list of withdrawals. Our authority never signs for the future, so that check could only ever find a slow clock. An expiry's error names the host's clock and its date.

| Option | Verdict |
|---|---|
| Only name the clock in the error | The vehicle would still stand until someone set it. |
| Backdate new certificates to 1970 | Keys that are already on vehicles would keep the limit. |
| Check by the nodes' time | It is known only after the handshake, and would come from the party that is being checked. |
| Heed no expiry either, for a clock that is ahead | An expired node's key would then serve for good. |

**Cost.** A client whose clock is behind takes a node's certificate that has since expired. It did so before, as far back as that certificate's start. Nodes judge clients by their own clocks, and withdrawals count whatever the time.

**Test.** `Trust.AClockThatIsBehindShutsNobodyOutAndLetsNobodyElseIn`.
