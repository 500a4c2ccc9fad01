# Rotated sFlow and IPFIX captures lost samples at each file

- Found by: an independent tester (a model)
- Symptom: Of 1,000 IPFIX samples in four files, 550 or 253 counted. An sFlow gap between two files was not stated.
- Cause: Each file had a new decoder, without templates, rates, sequence numbers or fragments.
- Fix: `SampleHistory` passes the decoder and the reassembler from each capture of a command to the next. Gaps stay
  open if another file follows. The last 8 captures keep their initial state, so reading one again gives the same
  headers. A capture that overlaps the previous one keeps only templates and rates, and an older one begins empty. A
  directory is sorted by its datagrams' times.
- Test: `IpfixTest.RotatedCaptureContinuesThePreviousOne`, `test_rotated_files_are_one_stream`
- Cost: Up to 10 copies of the exporters' state in memory. Separate commands share no state: records before a
  template are stated as lost.
