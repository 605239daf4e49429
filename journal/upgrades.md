# Upgrades without a stop

## The problem

Each of the first five releases took a stop. A node refused a peer with another version number, and a new program wrote its own format at once, so there was no way back but a copied folder. A terminal that runs all night would not install a fix on those terms.

The release that adds rolling upgrades gains nothing from them. What counts is what its program must already do for the next one, since that cannot be added afterwards: accept a later peer, hand its process over, and stay out once the later level is in force.

## What was chosen

One number, the level, stands for formats, frames and behaviour. A release has two levels. Nodes move to it at the old level, and can move back. Then every node stores a promise, and only then is the level raised in the logs. [Formats](../docs/internals/formats.md#levels) has the rules. The choices below were made by reasoning and tests. None was timed against its rival.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the level decided? | In a `Level` note of the shard that decides stops. It spreads with the question that each leader asks that shard once a second anyway. | In an `Edition`, as first designed. That makes a version of the settings, which would refuse an `apply` under way, needs the plan for version 0, and must be carried by each of `apply`'s drafts. |
| | | Each leader raises its shard once its own node has promised. Two nodes that had not promised could then go back, and be a majority that cannot read its log. |
| How does an old program stop at a later level? | A `Level` and a checkpoint get the note id of their level. Every reader already refused an id of a later format, so nodes, `verify`, `change` and `restore` all stop, at no cost for each record. | A check in the replayer. Some thirty other places scan entries, and a replay that starts from a checkpoint never sees the note. |
| What do a node's own files go by? | Its promise. After that, no earlier program opens the folder. | The level in force. A node has many logs, each of which rises at its own moment, and a follower hardly reads them. |
| How does a node get the new program? | It executes the installed path, and keeps its process id, as `restart` does. | It exits for a service manager to start it, as first designed. `up` does not restart a node that exits, nor does the unit after exit code 0, and a start with `--vouch` among its arguments would vouch again. |
| What if the new program cannot run? | Each node first runs it with `--levels`, before any is drained. | Finding out by trying costs a node. That would also be the result of going back after the finish. |
| More than 64 kinds of note? | Not now. 55 are used, and ids from 384 on belong to later formats, which may number them as they like. | Widening now changes every reader for no gain. |

The price of executing in place is that the records which a restart hands down are now a format between releases.

## Two races in the finish

A node may promise, come back on an older disk with the old program, and reach a peer before that one has promised. The connection would outlive the finish. So the finish asks all nodes a second time: after that, any process that starts meets only peers that refuse it.

`apply` may add a node between the promises and the decision. So the request names the version of the list of nodes, and the decider refuses any other.

Neither race has a test of its own. If one were lost all the same, that node would stop at the first `Level` that it read.

## The stand-in

No next release exists, and a switch in the product would be a mode that users could turn on. So `tests/upgrade` links the ordinary libraries with one more object. It replaces the weak function that names the build, which changes what is stored. The linker's `--wrap` lets it put a mark into each frame between workers. The simulator uses the first half: all its nodes are of the next release, and half of its seeds raise the level amid the faults.

It shows that today's program does its part. It cannot show that a real next release keeps its old writers right, since it has no struct that has grown. That needs the packages of two releases side by side.

## Wrong guesses

- The test of an old program on an old disk passed before the greeting compared levels at all, since it only looked for the word "level" in that node's log. It now wants the peers' refusal, and no `Level` on that disk.
- With every promise deleted, an old node was expected to halt at the `Level`. It did not. A follower that replays nothing only stores the entry, and once the stand-in's frames are marked it can read none, and stays out. The halt is therefore tested on the replayer.
- The files beside the program were overlooked at first. Between an installation and its own turn, a node starts the new `tw-python`. That is now a rule for each later release, and nothing checks it.
