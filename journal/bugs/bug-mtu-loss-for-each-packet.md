# One small MSS made each later merged packet an unknown loss

Found by an independent tester (a model), in unreleased code.

- **Symptom.** After a command had read one SYN with MSS 1400, the next stated 200,000 unknown losses for another host's connection, and took 2.5 s instead of 0.12 s.
- **Cause.** The feed had one permanent flag, and each marked packet ended a batch.
- **Fix.** The loss is stated once per 1,024 packets or minute, as for samples. The flag is now a Bloom filter of address pairs (8,192 bits, one hash), so other pairs state nothing. A new handshake ends the doubt for its connection.
- **Rejected.** Expiry by time: a connection can be idle for any time, and an idle one states nothing anyway. Expiry after one packet of full segments: a write of 2,920 bytes with MSS 536 looks the same. Expiry at FIN or RST needs the connections in the ledger.
- **Test.** `test_earlier_handshake_is_one_loss_per_run_of_only_its_address_pair`. [Runs](bug-doubtful-count-unstated-in-next-window.md) have replaced the periods.
- **Cost.** The ledger value has 1 KiB instead of 1 byte, and is written for each new bit. No bit is cleared: after n pairs, 1 - e^(-n/8192) of the others are marked too.
