# A power loss and damage brought back an old ballot

**The cause.** To save a ballot with one sync, 54240c0b kept the state in three slots. A save wrote two, and counted once they were synced, while the third still held the state before.

**How it showed.** A second reading suspected it, and no run met it. A test now cuts the power after each operation of a series of saves, and then damages each set of slots in turn.
With two slots damaged, the log opened without a word and showed the vote, the start and the end that it had before. The earlier tests had damaged one slot, or had waited for the third to be synced.
New places and trims were safe, since their saves synced twice.

The rule for old disks does not cover this. It judges whole backups by what other disks witnessed. An old ballot beside newer entries is no state that a backup has, and an only copy has no witness.

The same change made the file a block longer. So a log of an earlier release did not open on a full disk, where only opening it could have trimmed it. A test showed that too.
Real nodes of 0.2.0, with one copy and with three, were then upgraded on full file systems. Each refused to start, since it could not keep a copy of its rebuilt module. Given room, they went on with every message.

| Option | Verdict |
|---|---|
| Report damage unless two slots can be read | A power loss alone can tear both slots of a save, and that looks the same. An only copy would be lost to it. More slots do not help. |
| Let each sector hold its part of both the new state and the one before | Sound with one sync, since a torn save then leaves the earlier state whole and a finished one leaves no old sector. It needs a larger file, and so room at an upgrade. Not built. |
| **Two slots, each synced in turn, as in format 3** | Once a save counts, no slot holds an earlier state. Damage to one is survived, and damage to both is reported. |

**Cost.** A vote and a cut take two syncs again, so an election takes one sync longer. Commits take one, as before.
