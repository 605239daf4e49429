# A rolling restart raised the alert for a leaderless shard

A model that ran the shipped rules in a real Prometheus found it, in 2 of 21 rolling restarts. Closes `admin-restart-raises-leaderless-alert`.

Each node judges by itself, and a copy that has just started, or is cut off, knows of no leader. The rule took the maximum over all nodes, so two single samples from different nodes outlasted its 5 s.

The rule now also asks that no node has said for 12 s that it leads the shard, which puts the true alert off by two scrapes. Asking only the latest samples was tried first, and still fired after 12 restarts:
nodes are scraped at different moments, so a handover can hide from all of them. A longer wait alone would have done nothing for a follower that is cut off. That follower still raises `CopyBehind`, through its leader.

Test: "a shard is not leaderless because a follower has yet to hear of its leader, or scrapes meet two handovers", in tests/monitoring/alerts_test.yml. It was seen to fail without the fix.
