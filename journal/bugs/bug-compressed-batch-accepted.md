# Small compressed bodies were stored as packets

- **Found by** an independent tester (a model).
- **Symptom:** 203 of 236 zstd files, and some of xz and gzip, got 200.
- **Cause:** Compressors store incompressible input verbatim, so the status bytes looked valid.
- **Fix:** A body that decompresses completely, to at most twice its size, is refused. A signature alone is not enough, because an address can equal it.
- **Test:** `test_incompressible_batches_are_refused_if_compressed`.
- **Cost:** Only a batch that begins with a signature is decompressed.
