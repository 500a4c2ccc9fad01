# Audit listings exceeded memory_limit

- **Found by** an independent tester (a model).
- **Symptom:** Eight listings of 1,000 large records took a 256 MiB node to 426 MiB.
- **Cause:** A listing held all its records several times, and reserved 16 KiB.
- **Fix:** It is streamed in pages of 512 KiB, and reserves 4 MiB.
- **Test:** `test_large_listings_are_complete_and_within_the_memory_limit`.
- **Cost:** The response is chunked, and asks each node once per page.
