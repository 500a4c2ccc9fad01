# Part mirrors

## Problem

Standbys held only the layers of level 25. To replace a late shard of 64 feeds, they sent 640 scans, and a promotion took 3 to 8 s at 2 billion packets/s.

## Design

Each holder copies its data parts, as they arrive and still encoded, to one mirror. The mirror decodes them only on demand. `standby_level=17` selects this, and 25 the previous behaviour.
