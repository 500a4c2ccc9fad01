# Overload control

## Question for separate machines

One machine relieves a throttled node within 1.3 s, but its successors are not saturated, and its nodes share their processors. At 2 billion packets/s, does the speed tell two confined machines from their
rebuilding successors, what do the two reliefs cost against 0.4.0, and do shares follow a quarter of the machines at half speed? The smallest cluster that carries that rate is 28 servers of 8 cores and 16 collector machines of 6.
