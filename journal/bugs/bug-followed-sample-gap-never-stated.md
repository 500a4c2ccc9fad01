# A follower never stated a gap among an exporter's last 64 datagrams

Found by an independent tester (a model).

- **Symptom.** 100 of 1,500 samples were missing, and none was stated.
- **Cause.** Only a socket closed gaps by time.
- **Fix.** Every input closes them after 60 s of its records' time, which does not depend on how the stream is divided.
- **Tests.** `SampleStreamTest.CaptureStatesTheGapOfASilentExporterAfterAMinute`.
- **Cost.** None. If all exporters fall silent, a follower states the gap with the next record.
