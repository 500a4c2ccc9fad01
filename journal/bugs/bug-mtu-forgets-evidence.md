# `--mtu` forgot what it had seen

Found by independent testers (models).

- **Symptom.** One write discarded the sender's MSS for good (730 packets for 850). A later command ignored earlier handshakes (1,402 for 2,002). Drops in a file without merged packets counted once.
- **Cause.** `SegmentSizes` erased the contradicted size, and nothing outlasted a command or, for drops, a file.
- **Fix.** A connection keeps the evidence for both sizes, and a conflict is an unknown loss. The ledger records that the feed has had a small MSS; a merged packet without a handshake is then an unknown loss unless its segments are all full ([since narrowed](bug-mtu-loss-for-each-packet.md)). `MergedDrops` lasts for the command.
- **Tests.** `test_forgotten_handshakes.py`.
- **Cost.** The counts stay lower bounds. Storing the connections would be exact, but takes up to 2^19 entries.
