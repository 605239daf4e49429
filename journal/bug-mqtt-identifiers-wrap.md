# A long backlog of equal readings lost some, doubled some, or changed its order

**Found by** a model testing the connectors from outside (`long-backlog-of-equal-readings-loses-some`, `long-backlog-of-equal-readings-reordered`).
One broken connection lost 256 of 135,000 pulses. A clean restart changed 35,000 places of 75,000 on/off readings.

**Cause.** Mosquitto 2.0 sends its whole queue after the first acknowledgement, so its 65,535 packet identifiers recur among what is under way. The bridge took an identifier and a hash for the name of one message, in four places.

| Place | Mistake | Fix |
|---|---|---|
| The index of held messages | It kept the last of each name. | It keeps all. A resend takes the first that is not over 32,767 behind the resend before it. |
| The last round | Any resend with one of its names went to the front, even on the round's own connection. | Only the resends with which a later connection begins can be of it. |
| Bookmarks | At a connection's end they were sought among all that it had brought. | Only among the first 256 resends. |
| The saved bookmark | Only a pause closed it. After a long run of tagged or rejected messages, the next bridge took its namesake for it. | It is also closed after 16 rounds with no bookmark. |

| Option | Verdict |
|---|---|
| Always the first of a name | One that has expired gives its place to a much later one. And a restored broker gives a lost message's name to a new one, whose resend would then stand for the lost one. So a new message now ends the wait for its namesakes. |
| Strictly in order | RabbitMQ resends out of order, and tagged messages are sorted. |
| Read no more than 65,535 | The broker's answers stand behind its flood, and one connection's resends would still meet the last round's names. |

200,000 readings of 0 or 1, with 24 cuts, double cuts, stops and kills of the bridge, were all saved once and in order. So they were with a tagged route beside them, and 26 faults.

**Cost.** 16 bytes for each message that is held, and 8 in the index. At most one more commit in 16 rounds.

**Left, until [ids replaced bookmarks](mqtt-identity-and-queues.md).** A bookmark's namesake can itself be among the first 256 resends, once the 65,000 before it have expired. Those up to it then count as `repeated`.
A model testing the bridge from outside showed it (`namesake-after-expiries-lost`). A bare MQTT client then tried to tell the cases apart, on Mosquitto with a pulse and 65,534 expiring readings queued.

| History | The next connection reads | A subscription made after the acknowledgements |
|---|---|---|
| The acknowledgements are lost | The pulse, as a resend under identifier 1 | Is missing |
| They arrive, and a second pulse was queued | The same bytes | Is there |
| The same, but the line breaks just behind them | The same bytes | Is missing |

The first and third need opposite answers, and nothing that the bridge can read differs. So each rule loses or doubles in one of them.

| Option | Verdict |
|---|---|
| Save both | It doubles a round of expiring messages at each ordinary break. |
| Mark each acknowledged round by a subscription | It only narrows the case to the third row. It needs rights to two more topics and changes a subscription in each round, and a broker that keeps subscriptions better than acknowledgements would double a round. Not built. |
| A window too small for the flood | Each acknowledgement frees up to a window more, so only a window of one holds. |

**Tests.** `Lineup.ABacklogWhoseIdentifiersWrapIsResentInItsOrder`, `ARoundIsNotResentOnItsOwnConnection`, `ALaterEqualResendDoesNotTakeThePlaceOfOneThatHasExpired` and `Repeats.ABookmarkIsNotFoundAgainAfterTheIdentifiersWrap` failed before, as did `test_a_bookmark_does_not_stay_open_until_its_identifier_comes_round`.
