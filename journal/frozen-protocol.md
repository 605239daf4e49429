# A frozen protocol for clients

**The problem.** Every release so far raised the protocol's one version number, and a node took only its own. Nobody can reflash 3,000 vehicles in a night, so a terminal could not have installed a fix.

The number rose because clients decoded types that had other reasons to change. A ping's answer was the operators' `ShardStatus`, with 66 fields. `SessionOpened` held `history::PortCount`, which has grown in four of the six stored formats. `NodeChanges`, `PortProgress` and `GenerationEnd` held stored types too.

## How messages are numbered

| Option | For | Against |
|---|---|---|
| An explicit number in each struct | A message could be dropped. | The codec is part of the public SDK, and would need a second way to write a variant. |
| A variant of two variants, the clients' and the operators' | The two grow apart. | A byte more in each frame, and every caller and `std::visit` changes. |
| **One list that begins with the clients' messages, and is only appended to** | No caller and no codec changes. | A retired message of the operators' must leave a placeholder. |

Only the last was built. Levels already forbid changing an operator's message, so its drawback costs nothing new.

## How it grows

Letting every message gain fields at its end, as users' messages may, was rejected. Only the outermost struct could grow, a strict decoder would no longer catch damage, and each field would need a meaning for its absence. Only the `Hello` may have more at its end, since it is sent before any version is chosen.

A node sends a new kind only in answer to a new kind. So no worker needs to know a connection's version, and the chosen one stays with the thread that greets.

The newest version comes first in the `Hello`, where earlier releases had their only one. So 0.4.0 and this release can each name the other's version in a refusal.

## Operators

The design had `status` become JSON. That would have mended one reply of twelve, and no request. Instead an operator's `Hello` carries its levels, as a peer's does, and the same check refuses both. Its messages are recorded for each level.

`GetStatus` is now for operators alone, so the code that blanked a `ShardStatus` for others is gone. The stop coordinator used to get a full status as its link's first answer. It now asks for one, which costs it a round trip for each shard.

## Stored types

Four got a twin for the wire, with a conversion: a port's count, a broker's queue, a topic's sequence and a generation's end. Moving them under the frozen folder would have saved 90 lines, but the next format would then have had to split them in a hurry. `Cursor` and the varints moved to `base`, since they are values like a tag.

## The tests

- Recorded bytes catch a changed width or order, but not two fields of one type that change places, since the samples are filled in order. So the layouts are recorded too, with the fields' names.
- Both would pass if a message kept its bytes and changed its meaning. So a small client in Python reads the recorded layouts, and bills through real nodes. No edit of the product can change it.
- That client does not speak through a tunnel. Packets and ticks have recorded bytes, and the tests of a rolling upgrade use today's library. From the next release on, they should run this release's vehicle.

## What failed

`SavedItems` first had its digest as a nested struct, in a `std::optional`. GCC took that. Clang did not, since it judges whether the struct can be constructed before the outer one is complete, and remembers the answer.
