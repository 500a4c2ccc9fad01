# Skipped packets in answers

An IPv6 flood was visible only in `status`, as a count since the feed's beginning. It seals no window and raises no gauge.

## Where the counts come from

Each record's checkpoint has had the feed's counts by status since 0.1.0. That suffices for time ranges, open windows and rollups, which end at records.
A sealed window ends within a frame, which stored only the total of its invalid headers up to each boundary.

| Option | Result |
|---|---|
| Only for time ranges and reports | No format change, but followers of windows see nothing. |
| A frame's counts go to the window in which it ends | Their sum differs from `sequence_end - sequence_begin` minus the valid packets, and depends on the framing. |
| In the frame's annotations, like losses | Collectors, raw batches and relocated spools would each have to compute them. |
| **In the frame's tables** | The assembler has them at each boundary anyway. 24 bytes per level-17 window, in frame versions 4 and 5. A frame without an invalid header or a boundary keeps its bytes. |

The leader copies them to the checkpoint, and from there they travel in `FeedTotals` like the loss. A `Boundary` grows from 72 to 128 bytes, so a feed's full index takes 4 MiB instead of 2.25.
The cost in CPU time was not measured: it is one copy of 48 bytes per 131,072 packets.

## Earlier releases

Their answers must keep their bytes, so a window that ends in a checkpoint below version 3 has no field. A window that only begins in one lacks the counts at its start.
It takes them as 0 and compares the sum with the total of its sequence numbers. They agree exactly if the assumption holds; otherwise all its skipped packets have the reason `unknown`.

## The alert

IPv6 can be half of a link's packets, so a share is no evidence. The rule compares each reason's rate with the last day's median, as the other flood rules do.
The median omits minutes without any packet, because a feed that starts would otherwise alert for as long as it was idle.
