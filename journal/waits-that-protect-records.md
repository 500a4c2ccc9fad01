# Waits and refusals that were examined and kept

None of these loses data. Each was examined by reading, and nothing was built.

| Case | Why it stays |
|---|---|
| A segment with two members, of which one has restarted and the other is down | Run 1: both stored a record, and the first then returned with an older disk. Run 2: the first only restarted, and no such record exists. The reachable bytes are equal, and one damaged disk must lose nothing, so a takeover must wait in both. Only avoiding such segments helps, which stops ingest while other disks are full. |
| A feed after a rebuild, without the node of its longest copy | The same two runs, with an old disk among the two others at the rebuild ([unreplicated-tail.md](unreplicated-tail.md)). `recover` sees that the longest copy has more, and cannot know whether that was acknowledged. Carrying those records in the inventory would remove the wait. |
| `recover` without one zone | It must know that every segment, and every confirmed change of nodes, feeds and credentials, is on two zones. Disks save no zones, and those changes are confirmed by counting nodes. Both must change first; accepting a zone without that could lose a revocation silently. |
| A feed whose ledger records are all unreachable | The leader would have to hold retention until it has loaded the ledger, and so would every later leader, also of 0.4.0. It needs three unreachable copies. |
| A rebuild of etcd forgets a session that no record has followed | The fenced collector can then append first. Its successor's frames and its `expected_sequence` name the former end, so they are refused, and nothing counts twice. The wrong collector continues, or neither, and the open stream states the loss. The fix is the same as for the close of an idle stream: disks must save `StoredSession`. |
