# A divided link of a relocated frame had prorated bytes

Found by an independent tester (a model).

- **Symptom.** After a crash lost a spooled frame, a window's `valid_bytes` was the sum of no set of its packets.
- **Cause.** A relocated slice only fills its window ([bug-k15](bug-k15-displaced-spool-frames.md)). If whole links do not fill it exactly, one is divided, and a frame has only the sum of its lengths.
- **Fix.** The kept packets of that link have no length, so `weight=bytes` refuses the cuts that contain them. Packet counts are unchanged.
- **Tests.** `test_divided_link_has_no_bytes`, `FrameRelocationTest.OnlyTheLinkThatIsDividedHasNoLengths`.
- **Cost.** Each window, range and report with those packets has no bytes and no services, as after `.hdr` input.

Options for exact bytes, none of which was built:

| Option | Obstacle |
|---|---|
| Spool each packet's length | A new spool format, and work per packet in each outage, for a case that needs a lost file. Older spools stay inexact. |
| Drop the divided link too | The window stays short, so the next slice is divided instead. With one link, all later frames would be dropped. |
| Put the link's other packets into the next window | Both windows are then prorated. |
