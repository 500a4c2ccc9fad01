# A short restart of the capture program, or one during a pause of its follower, left no gap

- **Found by:** an independent tester (a model).
- **Symptom:** No unobserved time between two followed files, although no program had captured in between.
- **Cause:** Only a listing without an open file showed a restart, and inotify's events have no times.
- **Fix:** Each event has the times of the two reads around it. A gap precedes a file that was opened at least 5 ms after the close was read, and whose first packet is later than that close.
  If the reads were over 200 ms apart, continuity needs a proof: a first packet from before the pause, or at most 20 ms after an earlier file's last write.
  A first version compared the file's creation instead. With `tcpdump -z gzip` that stated 3 of 5 rotations in pauses, because the compressed file is newer.
- **Test:** `RestartOfTheCaptureProgramBetweenTwoListingsIsAGap`, `test_restart_of_the_capture_program_during_a_pause_of_the_follower_is_unobserved`.
  Five restarts of a real tcpdump at 900 packets/s, which missed 339 and 382 packets, gave 0.46 s of unobserved time, and 0.50 s within pauses.
- **Cost:** A rotation on a quiet link during a pause of the follower states the time between its two packets as unobserved.
- **Limits:** A restart within 15 ms, or wholly within a pause of under 200 ms, gives the events of a rotation by a timer. A `.hdr` file has no first packet's time, so its limit stays 200 ms.
  The former expected failure closed one file and wrote the next one at once, with timestamps of 2023. Those are the observations of a rotation, so the new test has a real gap.
