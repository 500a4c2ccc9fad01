# New `.hdr` files were refused in a backlog of over 4,096

- **Found by:** an independent tester (a model).
- **Symptom:** 885 of 5,000 files were refused after `cp -r`. A ring that reused inodes was refused for a lap.
- **Cause:** Every eviction raised the modification time up to which a file is ambiguous, although the digests of evicted inputs prove that it is new.
- **Fix:** Only inputs without digests raise that time: legacy ones, those of a lost ledger, and all once over 69,632 inputs have followed one.
- **Tests:** `FileOlderThanAnUndigestedOneOrWithRandomStatusesIsAmbiguous`.
- **Cost:** One field in the ledger. The time that a ledger of 0.4.0 has reached still applies.
