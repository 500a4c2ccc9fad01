# A file after an interface's collector repeated the first packet of each burst

- **Found by:** an independent tester (a model).
- **Symptom:** 24 of 800 packets counted twice.
- **Cause:** tcpdump's timestamp can precede the period that the other socket recorded.
- **Fix:** The periods of an interface or a socket begin 32 µs earlier for a capture. A capture's ranges have that margin too.
- **Tests:** `FileHasAMarginBeforeThePeriodOfAnInterface`.
- **Cost:** Packets within that margin are ambiguous.
