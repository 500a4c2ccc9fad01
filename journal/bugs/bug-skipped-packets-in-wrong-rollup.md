# A report counted skipped packets one period early

- Found by: an independent tester (a model).
- Showed as: A batch of 1,000 valid and 5,000 IPv6 headers put the 5,000 into the report of the 1,000.
- Cause: A rollup took the counts at the end of its last frame, and nothing located a frame's last valid packet.
- Fix: Senders state a frame's trailing invalid headers in its annotations. The checkpoint keeps the counts before the last valid packet, tagged with its offset, because a leader of 0.4.0 repeats unknown fields.
- Tests: test_skipped_packets.py: test_report_counts_them_with_the_next_valid_packet.
- Cost: About 20 bytes in the checkpoint of a record that ends with an invalid header, and one worker job for such an HTTP frame. Frames of a 0.4.0 collector or node count as before. A trailing loss still counts at once, because deferring it would hide a collector's last loss from reports.
