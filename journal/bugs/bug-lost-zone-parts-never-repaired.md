# The parts of a lost zone were never repaired

Found by an independent tester (a model).

- **Symptom.** With three zones and empty disks, the loss of a zone and later of one disk lost 9 or 10 of 12 windows. A regression of the fix in bug-stopped-zone-fills-other-zones.md.
- **Cause.** That fix skipped all repairs, although only the further copies doubled the data.
- **Fix.** Each lost part is rebuilt once. Only the further copies wait for a drain. Both testers' scripts hold.
- **Test.** `PartAuditorTest.PartsOfOneOfThreeZonesGetFurtherCopiesOnlyOnceItIsDrained`.
- **Cost.** The other zones store half as many parts again, up to 7/8 of a disk. Unlike in 0.4.0, a group need not survive two further disks before the drain.
