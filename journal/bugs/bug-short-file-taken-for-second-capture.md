# A follower discarded a short file whose packets matched its predecessor's by chance

- **Found by** two independent testers (models), with the random fault check, just after the source was first frozen. It was a regression of the rule for handovers, and never released. It could also have failed that check in CI.
- **Symptom.** A follower of another directory began within 750 ms of the old capture's end, with heavy-tailed traffic without IP ids. It discarded its whole file, with a stated loss, in 15 of 132 handovers with files of 1 to 40 ms, and in 199 of 396 with files under 4 ms.
- **Cause.** Four hashes of the sample that occur once, with about the same delay, proved a second capture. In an input that is shorter than the jitter, every match has that delay. Under 1 ms, even a frequent hash occurs "once", because its repetitions look like the copies of a mirror port.
- **Fix.** If that many single matches can be a coincidence, by the share of hashes that the input has exactly twice (Good-Turing), the tolerance of a delay is a thirtieth of the input's period, as it is in a whole search. An input of up to 2 ms counts as having recurring hashes, and a hash with over three copies does not vote in it.
  None of 528 handovers then discarded a packet. My first version had only the first half, and the tester's script, which begins at 1,000 packets, passed with it.
- **Test.** `HandoverPropertyTest.ShortFileOfFlowsWithoutIpIdsIsASecondCaptureOnlyIfItRepeatsPackets`. With 4,000 seeds of its longer files, 87 discarded a file before and none after. Two of about 1,000 real second captures go unnoticed, before and after; that is the known issue of a longer path.
- **Cost.** Some short second captures now count twice without a statement, as all did in 0.4.0. They have a short first file in which half of the flows or more lack IP ids, and unequal delays or drops. An input of up to 2 ms needs four repeated packets instead of one.

| A further tester's second captures with duplicates | Before the fix | Narrow tolerance after any missing or recurring hash | After a possible coincidence (kept) |
|---|---|---|---|
| 60 followers with 10 ms of jitter | 5 | 35 | 25, of which 23 have nine tenths of their flows without ids |
| Pipes, mostly short and with jitter | 37 of 344; 41 of about 435 | 57 of 344 | 65 of about 435 |

I kept the fix because the discards hit ordinary continuations, which 0.4.0 counted right, and these duplicates need a second capture. Stating a loss in the doubtful cases would be a false loss for 11% or more of those continuations.
`test_second_capture_with_a_short_first_file_adds_no_duplicate` tests the last version, and two expected failures show what it misses.

A last tester compared it with the middle column in 1,034 handovers: 18 were better, and 17 worse. It is worse where the first file has only about 100 packets, even if only a fifth of the flows lack ids (19 to 65 duplicates).
It is better at high rates, where a miss costs a thousand. So it is a trade, and not a clear gain. The cause is that a decision is forced at the end of the first file, although the next file has the evidence; the search should continue across files.
