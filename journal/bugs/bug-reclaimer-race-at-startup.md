# An HTTP request during a node's start raced with the creation of its caches

- **Found by** the system tests under ThreadSanitizer.
- **Symptom:** a data race between `MemoryBudget::add_reclaimer` and `reclaim_excess`. No crash was seen: the freed
  vector would be dereferenced only while the budget is exceeded.
- **Cause:** the HTTP server starts before the other services and charges each request to the budget, while those
  services append to its unsynchronized list of reclaimers.
- **Fix:** a mutex protects the list. It is not held during a reclaimer's call.
- **Test:** `MemoryReclaimerTest.CanBeAddedDuringAReservation`, and `make test PRESET=tsan`.
- **Cost:** one lock per reclaimer, only for a reservation that does not fit.
