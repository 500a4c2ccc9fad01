# Copies on stalled disks counted as complete

Found by an independent tester (a model).

- **Symptom.** The last readable holder of a segment was `safe_to_stop`, and repair never replaced the stalled copies. Separately, reads of parts on a stalled, drained node waited 20 s each.
- **Cause.** A stalled node answered listings from memory, and nothing made the leaders ask. Requested parts bypassed `run_unless_stalled`.
- **Fix.** A node with a stalled disk refuses listings, and asks all leaders for an audit, so its copies count as those of a node that is down, in open segments too. Until a leader has noticed, the nodes that share its log are not `safe_to_stop`. The node refuses reads of parts after a stall of 3 s.
- **Test.** `test_copies_on_a_stalled_disk_do_not_count`. The refusal of parts has only the tester's script.
- **Cost.** A disk that stays stalled for `repair_delay` has its segments copied, as its parts already were.
