# The main job at full size, before and after the speed work

## Questions for separate machines

One machine carries 300 million packets/s on 6 nodes that share their processors. It cannot show what 28 owners, 64 feeds and machines of unequal speeds do to the tail. The smallest cluster that carries
2 billion packets/s is 28 servers of 8 cores and 16 collector machines of 6.

1. Before any change: where does the time of `exchange` and of `volume` go, by phase and by function, and what does the last shard wait for after two machines turn slow?
2. After the first changes: what did they gain against that code on the same machines, does a standby with all levels pay, and what is next?
3. On the final code: are `exchange`, `failover` and `attack` valid with the whole oracle, and are the bounds of the overload control met?
4. Do 400 nodes carry 1 billion packets/s, and what happens when they are offered more?
