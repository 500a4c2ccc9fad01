# `recover --force-takeover` timed out when two of three hosts were gone

- **Found by** an independent tester (a model).
- **Symptom:** `request timed out` from etcd, or `has not resumed within 60 s`.
- **Cause:** a takeover needs a majority of etcd's members and two nodes for the next segment. The command checked neither.
- **Fix:** it names what is missing and the procedure, which the runbook has under "Two of three hosts are lost".
- **Tests:** `test_takeover_after_the_loss_of_two_hosts` and `test_loss_of_two_hosts_with_their_members_leads_to_a_rebuild`,
  which also follow the procedures.
- **Cost:** none.
