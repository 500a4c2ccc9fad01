# Copies on a disk whose fdatasync failed

`LeaderWithFailedSyncKeepsCommittingOnOtherDisks` failed once on a saturated machine: the failed node
still stored a segment after 120 s. Only incomplete copies were repaired, so a segment that closed
before the failure kept its copy on that disk and counted as healthy. A new test, which closes a
segment first, reproduced this.

| Step | Result |
|---|---|
| A failed replica lists its copies as corrupt, and a dropped member is audited | 5 of 24 runs of the new test hung |
| Also audit excluded members, and try the last failed repair target last | 41 of 64 runs of both tests hung |
| The replica also reports the copy as corrupt to a transfer | Passes |

The second step guessed that transfers to the failed node kept failing. A trace showed that they
*succeeded*: the copy lacked nothing, so the transfer wrote nothing and marked it complete again.
Refusing the transfer's fence request also ended the hang, but a failed replica must still answer
fences. Takeovers still see the copy's true state.

With two failed disks, remembering one failed target made repair alternate between them: 21 of 24 runs
of `PendingRecordsMoveToNewGroupWhenBothFollowersFail` hung, against 1 of 24 before any of these
changes. Repair now selects the target whose last failure is oldest.
