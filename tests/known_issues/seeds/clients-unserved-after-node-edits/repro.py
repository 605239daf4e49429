"""After edits of the nodes and several power cuts, a shard is far behind, and not every client is served."""
from simulated import main

main(2008401388, "not every client was served")
