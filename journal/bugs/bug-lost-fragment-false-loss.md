# One missing fragment stated thousands of lost samples

- Found by: an independent tester (a model)
- Symptom: 13 missing samples were stated as 5,173.
- Cause: An incomplete datagram was decoded 256 fragments later, and looked like a restart.
- Fix: Its whole leading samples are decoded as soon as another packet follows, and the rest if it arrives. Copies
  of fragments are ignored.
- Test: `SflowTest.IncompleteDatagramKeepsItsPositionAndLosesOnlyItsRemainder`
- Cost: A capture with missing fragments has another order of samples than in 0.2.0, so resuming it from that
  release can be refused.
