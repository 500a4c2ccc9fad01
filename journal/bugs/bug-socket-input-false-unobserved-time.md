# A capture on a socket as standard input had false unobserved time

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** 1.1 s in 60 s at 200,000 packets/s, although the collector kept up.
- **Cause:** A socket counts as full with 4 KiB, which is one write of tcpdump. Only a poll that reached its timeout of 10 ms showed that it had been empty, so the reader's processing time added up.
- **Fix:** The first poll has no timeout. An empty pipe or socket then ends the delay.
- **Test:** `DescriptorSourceTest.DelayBeforeAnEmptySocketIsNoBlockedTime`.
- **Cost:** One more system call for each read that finds its pipe empty.
