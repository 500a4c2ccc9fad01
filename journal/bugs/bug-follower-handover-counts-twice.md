# A collector that replaced a follower counted the common period twice

- **Found by:** an independent tester (a model).
- **Symptom:** 6,600 of 14,000 common packets counted twice, with over 3,000 unknown losses.
- **Cause:** Two capture sockets stamp a packet differently, and an unequal key was taken as proof of absence.
- **Fix:** A followed capture's entry has its directory as observation point. If a successor begins within it, the period of another follower is treated like a live input's, with the margin of 750 ms. In every other comparison, a key that differs only by a small skew is ambiguous. See [proofs of continuity](../continuity-proofs.md).
- **Tests:** `SecondCaptureTest`.
- **Cost:** Such a handover loses up to 750 ms with one unknown loss: 3,761 packets at 5,000 packets/s in the script.
