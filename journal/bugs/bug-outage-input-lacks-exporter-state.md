# A socket or pipe that began during an outage lacked the earlier templates, rates and ports

- **Found by:** an independent tester (a model).
- **Symptom:** after a collector's restart during an outage, IPFIX records before the next template were lost, and sFlow traffic that is sampled in both directions counted twice until its port's first ingress samples.
- **Cause:** only the feed had that state.
- **Fix:** `ExporterCache` keeps the sample cursors of the last 16 inputs in the spool's file `exporters`. An input without the feed's cursors is decoded with those, under the same rules of sequence and age. A socket also uses them after a socket that lay wholly within an outage.
- **Test:** `tests/system/test_exporter_cache.py`.
- **Cost:** a new file of version 1, written at most every 5 s on the spool's thread. If it differs from the feed's state, the saved copy of a pipe that used it can be refused: `test_copy_of_a_pipe_with_an_outdated_cache_is_accepted`. That needs an outdated file, an outage and a copy, and counted nothing twice in 12 variants, whereas the wrong count needed only a restart during an outage.
- **Open:** the earlier command must have had the same spool. Otherwise decoding would have to wait for the feed. Undecoded datagrams have real addresses and must not be spooled, so a stop during the outage would then lose all samples instead of those before one template. Without a spool, they would take over ten times the memory of decoded samples.
