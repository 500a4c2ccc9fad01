# A rotation of two interfaces lost a packet

- **Found by** an independent tester (a model). Release 0.2.0 did not have it.
- **Symptom:** With `dumpcap -i A -i B -b` and a lag of over 100 ms, a rotation between two packets of one link and microsecond gave 2,219 of 2,220 packets, and no stated loss.
- **Cause:** `InputMatcher` took any match for an overlap if the input began before the earlier file's greatest timestamp. With a lagging interface, that is not its last one.
- **Fix:** a match whose packets are all within the reorder margin of its timestamp needs the proof that any possible successor needs: 32 packets of 8 links.
  A random model then showed that two packets of a flood match by chance. So an overlap of under 32 packets after a tail of few links is compared with the earlier file, if that is in the directory.
- **Test:** `RotationWithinATimestampOfTwoInterfacesLosesNothing`, `test_rotated_flood_of_two_interfaces_is_accepted_whole_and_once`.
- **Cost:** a real overlap within that one timestamp counts twice, as it does without a lag. The comparison reads the earlier file once more.
- **Open:** two interfaces that record the same packets with the same timestamps can produce exactly the files of a real overlap, and cursors have no interface index.
  Without the earlier file, two equal packets still count as proof. See `test_packets_of_two_interfaces_count_twice_across_a_rotation`.
