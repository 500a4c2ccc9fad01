# An idle collector could not connect after all its nodes were replaced

- **Found by** the [fix for busy collectors](bug-collector-stalls-after-node-replacement.md), as its limit.
- **Symptom:** the collector retried until its timeout.
- **Cause:** it learned addresses only while sending, and forgot them with each new file.
- **Fix:** it looks them up after each second without an acknowledgement, and its channels share them.
- **Test:** `test_idle_collector_outlives_the_replacement_of_all_nodes`.
- **Cost:** about two small calls per idle second. A collector that is cut off for the whole replacement needs the new `cluster.json`.
- **Test limits:** the test had gained a 5 s sleep and a timeout of 60 s. It has its original 15 s and no sleep again, and passed 16 of 16 runs, 12 of them four at a time on four cores. The drain took 2.3 s in one run, which is over twice the lookup interval.
