# Racks and sites

Copies went to a leader's two neighbours in the cluster file. People list nodes rack by rack, so one switch could take all three.

| Option | Result |
|---|---|
| The nearest node in another rack | With racks listed one after another, a whole rack's copies go to the first node of the next. |
| Reorder the ring so that racks alternate | It fails for racks of unequal size, and `pin` counts nodes in the file's order. |
| **The nearest allowed node among those that follow the fewest** | Three racks of four hold three copies on every node. With no racks, or racks in turn, it is the old ring. |

Placement still puts federates that must be apart on ring neighbours, so a file that lists racks one after another costs each node more peers. I did not measure that.

Too few racks or sites are refused, and not warned of: whoever names them counts on them. For the same reason every node has the key or none has, since one that was forgotten would pass for far from all.
