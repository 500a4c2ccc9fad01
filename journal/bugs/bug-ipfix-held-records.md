# IPFIX records that waited for their rate were refused, or lost their lengths

Found by an independent tester (a model).

- **Symptom.** `collect` exited at 4,096 port pairs (ipfix_many_ports_end_rate_wait). Records after the first 16,384 of a snapshot had no length, which disabled the day's byte reports (held_ipfix_records_lose_bytes).
- **Cause.** The limit on scopes expired all records. The snapshot had separate limits for headers and details.
- **Fix.** No limit expires a record. A snapshot has one budget of 896 KiB for whole records; the others remain as a count, and become a stated loss.
- **Tests.** `IpfixTest.RecordsOfManyScopesWaitForTheirRate`, `IpfixStreamTest.HeldRecordKeepsItsDetailsOrIsALoss`.
- **Cost.** A snapshot holds about 45,000 records with the longest encoding, instead of 65,536 of which most had no length.
