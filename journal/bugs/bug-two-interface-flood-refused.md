# Rotated files of a flood on two interfaces were refused

- **Found by** an independent tester (a model).
- **Symptom:** A new file of `dumpcap -i A -i B -b` was refused as having shrunk, after a part of it was sent.
- **Cause:** a packet of the lagging interface had the link and microsecond of an earlier file's first packet. The digests of a prefix cover only addresses, which a flood repeats.
- **Fix:** such a start is ignored if the input has already passed the earlier file's end, the timestamps show a lag, and the packets have few links.
  Otherwise the two files are compared if they are in one directory. A burst is an excerpt only if the earlier file has all its compared packets.
- **Test:** `LaggingInterfaceMayHaveTheFirstPacketOfAnEarlierFlood`, `test_rotated_flood_of_two_interfaces_is_accepted_whole_and_once`.
- **Cost:** a concatenation with the same pattern of timestamps and a truncated or filtered copy of few links is appended, not refused. So is a part of a burst that is merged with other packets of its link.
- **Open:** in a dense flood of two or more links, two packets can match by chance, and the file is refused as a merged copy. Comparing the files cannot exclude a copy that is both filtered and merged,
  so the refusal stays. See `test_rotated_flood_of_two_links_on_two_interfaces_is_accepted`.
