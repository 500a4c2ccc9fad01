# An archive passed as a .hdr stream if its first read was short

- **Found by** `capture_fuzzer`, which compares one read of an input with reads of 13 bytes.
- **Symptom:** data with the signature of LZMA, zip or tar was refused when read whole, and decoded as headers when it
  arrived in small pieces, as it can through a pipe.
- **Cause:** the content check saw only the first read, unless the signature was that of a capture or a supported compression.
- **Fix:** `HdrSource` repeats the check when 4,096 bytes have arrived or the input has ended. Waiting for them instead
  would delay a slow live stream, so up to 455 records can be delivered before the failure.
- **Test:** `StreamSourceTest.HdrContentCheckIsIndependentOfTheReadSize`.
- **Cost:** one copy of the input buffer for a stream whose first read is shorter than 4,096 bytes.
