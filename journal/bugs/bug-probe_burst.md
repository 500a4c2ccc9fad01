# One node received 377 probes per second

**Found by** a developer (a model), in seed 4 of `CallsPerNodeAreBoundedDuringFaults` with 64 nodes.

**Cause:** that seed crashes a zone while etcd is paused, so no verdict can be committed. Every node that had called a crashed one asked its two predecessors about it. They answered at once, because the connection was refused, so each node asked again at every heartbeat interval: about 50 nodes times 8.

**Fix:** after a predecessor's answer, the next round waits two timeouts. The predecessors act on the failure themselves, so no detection is later.

**Test:** `ReportsOfACrashSendAWitnessOneProbePerNodeAndSecond`, and that seed.

**Cost:** none measured.
