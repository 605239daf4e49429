# Commands over `message_size_limit` counted as sent

**Found by** a model testing the clients from outside: `commands-over-size-limit-count-as-sent`. The device got one of four commands, of which two were sound.

**Cause.** Mosquitto does not announce that limit. At QoS 0 it drops the command without a word, and with the advised settings it hangs up on the rest.

| Option | Verdict |
|---|---|
| Send a command of a new size at QoS 1 | The broker could queue it, or deliver it twice. |
| Blame a hang-up on the largest command | Any broken connection would look the same. |
| Offer a last will of that size | It has 64 KiB at most, and a broker may limit wills by themselves. |
| Publish blanks at QoS 1 on a topic of the bridge's own | Taken. |

Each connection for commands tries 4 KiB, and a larger size when a command first has it. After a refusal the bridge finds the limit by halving, with a new connection for each refusal.

**Test.** `Oversized.ACommandIsCountedAndTheOthersGoOn` failed before for `message_size_limit`.

**Cost.** Each connection costs a round trip and 4 KiB more, which a subscriber to `#` sees. A command over 4 KiB that is the largest so far waits one more round trip. If the limit is over 4 KiB, the commands during the one search are counted as `stale`.

**What is left.** A broker that denies the topic tells nothing, and is treated as before. Nor does any broker tell of a command that its access list denies, so `sent` means written to the broker.
