# How the benchmark's processes coordinate

## Problem

Seal latency runs from an acknowledgement at a collector to an answer at an analyst. At full scale
those are on different machines.

## Options

1. Stream acknowledgements to the driver. That needs a listener with TLS and credentials, and adds a
   network delay to every measurement. Not built.
2. Share only a seed and a start time (chosen). Open-loop traffic has a known schedule, so a probe
   starts polling when its window's last packet is due. Each process writes a record, and the report
   joins them afterward. The cost is a dependence on synchronized clocks. A side benefit is that the
   oracle runs after the cluster has been released.

Analysts learn which windows exist from their own answers, as real ones do. Using the schedule would
have turned ingest lag into false `not_sealed` refusals.

## Choices that keep the verdict honest

- A query is recorded as a miss before it is sent, so one that never returns still counts.
- A collector that falls behind drops nothing. The oracle stays applicable, and an overloaded run
  reports the saturation rate.
- A system could pass every latency condition by serving an old `at=now`, so the report also measures
  staleness against the acknowledgements.

## Mistakes

- The drain first compared probes with a status sample up to 1 s old. A window that sealed in the
  last second was then reported as never answered. The drain now starts with a new sample.
- The first `reference` run was exact but missed every query limit. The report's machine-wide CPU row
  showed why: unrelated processes had used 19 of the 32 cores. The per-second timeline was added so
  that such interference can be told from a stall of the system.

## Peers

GraphBLAS 9.4.5 on 16 feeds to level 20, one run each on a busy machine, all with equal answers:

| Variant | ns per packet |
|---|---|
| Reduce columns with a transposing descriptor | 436 |
| Transpose in place, then reduce rows (kept) | 421 |
| Build one matrix from all feeds' tuples instead of summing per-feed matrices | 508 |
