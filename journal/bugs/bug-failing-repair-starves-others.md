# A part repair that always failed starved all others

- **Found by** a model, from reading the code. It was reproduced only in virtual time.
- **Cause:** the most endangered group always came first, and each of its failures excluded another target.
- **Fix:** a repair that has failed three times waits for three exclusion periods between attempts.
- **Test:** `PartAuditorTest.RepairThatAlwaysFailsStarvesNoOtherGroup`.
- **Cost:** such a repair resumes up to 15 s after its cause has ended.
