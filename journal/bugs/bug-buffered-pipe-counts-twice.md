# The saved copy of a buffered pipe counted twice

- Found by: an earlier run (K14).
- Showed as: `tcpdump -w - | tee saved.pcap | trafmat collect --spool-dir D -`, and then `collect saved.pcap`, sent every packet twice.
- Cause: A cursor needs the key that a session returns, and a running capture cannot wait for one. A record also had room for one input, which the spool took.
- Fix: Such frames carry the unkeyed hashes, encrypted with the anonymization key, until the session opens. A record lists both the capture and the spool. Deriving the cursor key locally was not enough: it depends on the feed's id, which a name gives only once the cluster answers.
- Tests: tests/system/test_repeated_inputs.py: test_saved_copy_of_a_buffered_pipe_counts_once.
- Cost: The pipe's headers are hashed, and each spool file and log record has one more cursor.
- For the other order, see bug-spooled-pipe-repeated.md and bug-spool-after-saved-copy.md.
