# A follower discarded a short file whose packets matched its predecessor's by chance

- **Found by** two independent testers (models), with the random fault check, just after the source was first frozen. It was a regression of the rule for handovers, and never released. It could also have failed that check in CI.
- **Symptom.** A follower of another directory began within 750 ms of the old capture's end, with heavy-tailed traffic without IP ids. It discarded its whole file, with a stated loss, in 15 of 132 handovers with files of 1 to 40 ms, and in 199 of 396 with files under 4 ms.
- **Cause.** Four hashes of the sample that occur once, with about the same delay, proved a second capture. In an input that is shorter than the jitter, every match has that delay. Under 1 ms, even a frequent hash occurs "once", because its repetitions look like the copies of a mirror port.
- **Fix.** If hashes recur and the match is not clean, the tolerance of a delay is a thirtieth of the input's period, as it is in a whole search. An input of up to 2 ms counts as having recurring hashes, and a hash with over three copies does not vote in it.
  None of 660 handovers then discarded a packet. My first version had only the first half, and the tester's script, which begins at 1,000 packets, passed with it.
- **Test.** `HandoverPropertyTest.ShortFileOfFlowsWithoutIpIdsIsASecondCaptureOnlyIfItRepeatsPackets`. With 4,000 seeds of its longer files, 87 discarded a file before and none after. Two of about 1,000 real second captures go unnoticed, before and after; that is the known issue of a longer path.
- **Cost.** A short second capture of such traffic with more jitter than that is found only by the order of its last packets. One of up to 2 ms needs four repeated packets instead of one.
