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

**Left.** By reading, and not shown: a bookmark's namesake can itself be among the first 256 resends, and those up to it then count as `repeated`.
If the 65,000 before it have expired, the bridge reads the same bytes as for a true resend. To save both would double a round of expiring messages at each ordinary break.

**Tests.** `Lineup.ABacklogWhoseIdentifiersWrapIsResentInItsOrder`, `ARoundIsNotResentOnItsOwnConnection`, `ALaterEqualResendDoesNotTakeThePlaceOfOneThatHasExpired` and `Repeats.ABookmarkIsNotFoundAgainAfterTheIdentifiersWrap` failed before, as did `test_a_bookmark_does_not_stay_open_until_its_identifier_comes_round`.
