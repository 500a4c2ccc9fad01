# The full rate on separate machines, with standbys

## Question

On 32 cores, `reference` is timely, and with headroom a kill delays queries by 0.4 to 0.7 s ([failover-on-one-machine.md](failover-on-one-machine.md)).
That machine carries a tenth of the rate with a quarter of the feeds, over loopback and without TLS, and for 0.3.0 it showed 0.7 s where separate machines showed 3.8 s.
So only separate machines can say: at 2 billion packets/s, is `exchange` timely with standbys, what does a kill cost, and which stage takes the CPU time?
The smallest cluster that answers this is that of the 0.3.0 figures: 28 servers of 8 cores and 16 collector machines of 6.
