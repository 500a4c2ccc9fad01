# A piped old capture made a running capture's collector discard its buffer

- Found by: an independent tester (a model). A regression of 6d3236c.
- Symptom: 600 of 1,100 packets, with a stated loss, after `zcat old.pcap.gz | collect -` began during an outage.
- Cause: Every standard input of a feed has one presence id, and a pipe announced itself whatever it read. The running
  capture's collector withheld its packets for it until it was fenced.
- Fix: A pipe removes its announcement once its first packet shows that it is no running capture. Until then it keeps
  it, because a capture program can buffer its first packets.
- Test: `test_piped_old_capture_does_not_delay_a_running_capture`
- Cost: None. The old capture still fences the running one, so the buffer is a stated loss if it reconnects first.
