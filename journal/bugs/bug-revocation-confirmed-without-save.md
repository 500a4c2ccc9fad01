# A revocation was confirmed although no node had saved it

- **Found by** an independent tester (a model).
- **Symptom:** On full disks the command succeeded, and the token worked after `recover`.
- **Cause:** A failed save was only logged.
- **Fix:** The change gives 503 until a majority has saved it. `test_names_are_saved_once_the_disk_accepts_them` expected the false confirmation, and now expects the 503.
- **Regression:** the first version also required the majority for an addition. Its 503 then lost the only copy of the token, as CI and a second tester showed (`add_credential_repeat_fails`). An addition now needs one node, since losing it grants nothing.
- **Test:** `test_revocation_is_confirmed_only_once_a_majority_has_saved_it`.
- **Cost:** With half of the nodes down, a revocation or renaming applies but is not confirmed.
