# An archive passed as a .hdr stream if its first read was short

- **Found by** `capture_fuzzer`, which compares one read of an input with reads of 13 bytes.
- **Symptom:** data with the signature of LZMA, zip or tar was refused when read whole, and decoded as headers when it
  arrived in small pieces, as it can through a pipe.
- **Cause:** the content check saw only the first read, unless the signature was that of a capture or a supported compression.
- **Fix:** `HdrSource` repeats the check when 4,096 bytes have arrived or the input has ended.
- **Second fix:** up to 455 records were still delivered before that failure. A stream now waits while its bytes have an
  archive's signature or can be the start of a tar header. `ArchiveWithShortReadsGivesNoHeaders` tests that, and
  `test_piped_archive_with_a_short_first_read_adds_no_packets` failed before. The first header of about one stream in
  2,800 has only printable address bytes, and waits for the second. A tar file whose name has under 9 bytes and is not
  ASCII is still recognized only after 262 bytes; tar writes blocks of 512.
- **Test:** `StreamSourceTest.HdrContentCheckIsIndependentOfTheReadSize`.
- **Cost:** one copy of the input buffer for a stream whose first read is shorter than 4,096 bytes.
