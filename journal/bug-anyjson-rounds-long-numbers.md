# A long number in an `AnyJson` was rounded

Closes `anyjson-rounds-long-numbers`. Found by a model testing the clients from outside.

**How it showed.** Two pallet numbers of 20 digits were confirmed as saved, and the federate saw one rounded float for both.

**Cause.** The text was parsed and written again, and the JSON library holds a number in 64 bits.

**Fix.** The parser keeps the spelling of an integer past 64 bits, and of a fraction whose digits would not come back. It travels as the library's `binary` kind, which JSON text never yields, and `json_line` and `json_indented` write it out. A float field rounds it as before.

| Option | Verdict |
|---|---|
| Refuse the number | The manual allows any JSON value, and a federate's own output cannot be refused. |
| Keep the spelling of every fraction | `2.50` would be saved with other bytes than before, so a session that replays its input after the upgrade would be refused. |

**Tests.** `JsonInput.AnyJsonKeepsEveryDigitBothWays` and `ALongNumberIsRoundedForAFloat...`. Both failed with the parser's change taken out.

| Elsewhere | Result |
|---|---|
| Fractions of over 17 digits, and `1e-400` | Kept. |
| The way out, in `tail`, `history` and the bridge | Kept. They share the tested conversion and writer. |
| `3.00000000000000000001` for an integer | It passed for 3, and is now refused. |
| A param from a table's cell, such as `5` | It stays the string `"5"`, and the manual says so. A cell has no type, no digit is lost, and a guess would alter stored params at the next `apply`. |
| A param written as `2.000` | By the code it becomes a string too, since the file's reader holds it as text until it knows that no integer takes it. That was not tried or changed. |

**Cost.** One more pass over a value as it is written. A named session that saved such a number under 0.3.0, and replays that line now, sends other bytes.
