# A restarted follower took minutes to reach a new file (partly fixed)

- **Found by** an independent tester (a model).
- **Symptom:** with 10,000 collected files, no new packet for 156 s; 54 s with 0.2.0.
- **Cause:** by a profile, each file opened a session that returned 1,024 cursors, and `find_next_file` read the clock for every listed file. For each `.hdr` file, the directory was also listed again.
- **Fix:** the first session gives the range of captures that the directory's cursor covers and that may have no cursor of their own. They were already left out on that
  evidence, and are now skipped without a session, except the 64 last changed ones and compressed ones that are not intact.
- **Test:** `test_restarted_follower_reads_a_bounded_number_of_collected_captures` counts the packets that are read again.
- **Cost:** skipped files are in neither `inputs` nor `resumed_packets`.
- **Open:** captures of samples are all read, because later ones can need their templates. So are `.hdr` files, for which names prove too little
  (`test_follower_of_4000_sample_captures_resumes_within_10_seconds`).
  The newest 1,024 plain captures still take a session each, which can exceed 10 s (`test_follower_of_4000_collected_files_resumes_within_10_seconds`).
