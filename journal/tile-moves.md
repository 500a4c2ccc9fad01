# Tile moves and slow nodes with parts

All runs: unselected VMs, 64 feeds at 2G/s unless stated, one run each.

## Planned moves

**Problem.** 0.1.0's leaders delivered planned tiles to both nodes until the required windows had turned over, at no cost
to the owner. With parts only the owner has those tiles.

| Option | Result |
|---|---|
| The owner forwards each fragment of planned tiles | 4 donors and 28 receivers make over 100,000 tiny fragments per second, sent by the very nodes that are overloaded. Queues overflowed continuously and the move took 90 s. |
| Split by the future owners, who forward to the current one | Rejected on paper: the current owner then lacks its own parts for every small window, about 10,000 scans per second. |
| Receivers copy layers in batches; shares exact to one tile | 47 tiles went to 27 receivers. The donor served each its own copy of every layer, 4 to 5.6 s after the move, with queries up to 3.2 s. |
| **The same, with shares within 10% above 20 nodes** | 32 tiles to 4 receivers: done in 0.36 s, slowest query around it 0.4 s. |

So `LargeClusterIsExactlyBalancedWhileNoNodeIsDown` became a test of the 10% bound. Exact shares are what made a move expensive.
With 20 nodes or fewer, each receiver gets the tiles of one or two donors instead of all.

## Scans after several moves

On 20 nodes near their limit, a move of 208 tiles from three donors led to a collapse of 40 s. Each receiver's tiles lay in three
parts; a shared scan of those exceeded the size limit, so each receiver scanned alone. The nodes scanned 10 to 18G packets/s for a
required 15G, and read 81 GB of parts. The unit of sharing is now a series of parts with equal tiles, whoever asks. The next run, on 22
nodes with two moves, was timely.

## Slow nodes

**Problem.** One VM lost 4 of its 8 cores to other tenants. The saturation rule found it after 9 s and left it 15% of its
tiles, by a planned move. Queries took 15 to 27 s until the end of the run, because each still waited for that node, which
also had to serve the move.

| Option | Result |
|---|---|
| Hedge a late shard on another node | Rejected on paper: a level-27 shard is 2 GB of group reads per query. |
| A second owner per tile | Rejected on paper: doubles the nodes' merge and memory cost. Not built. |
| **Take all tiles at once, by delay, polled four times per second** | 250 Mbit/s at 1.4G/s: marked after about 1.3 s, no overflow or refusal, slowest query 3.7 s (0.1.0: 13 s, 295 refusals). |

The signal is the delivery time seen by the other nodes, including requests in flight, beside the node's own queueing delay. Worker
utilization missed the VM above: it read 0.3 to 0.5.

Wrong guesses: I deleted both grace periods of the old rule, expecting the comparison with the upper quartile to replace them.

- The controller's simulation (seed 20, 400 nodes) then showed a heavy feed overloading one leader after another.
- After a power loss on 22 nodes at 1.6G/s, the rebuild made a node late, its overload started a second rebuild and then a
  third, and ingest overflowed.

Both are back, as times. What remains: a cluster above about 80% of its CPU has no room for a rebuild, and stays slow until the
required windows have turned over.

## Credit

An owner that took over 500 ms to answer could not withhold credit, so under overload all owners counted as silent. Now only a failed or
rebuilding owner is exempt, since a single late one is overloaded within 1.5 s. Credit is per feed. Neither was measured at five times the load.
