# A complete followed file that began within an earlier one was refused whole

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After two capture programs had overlapped in one directory, the second one's first file was one unknown loss. Only a growing file was rescued.
- **Cause:** `continues_capture()` accepted only another directory, or an overlap of under 1 ms.
- **Fix:** A file that begins within a followed one discards only its ambiguous packets. The test also showed one duplicate: a packet whose skewed time lay between a deleted file's interior and its boundary keys. The interior now has a margin.
- **Test:** `FollowerSendsTheRestOfAFileThatBeginsWithinAnEarlierOne`.
- **Cost:** `--overlap append` cannot add those packets later.
