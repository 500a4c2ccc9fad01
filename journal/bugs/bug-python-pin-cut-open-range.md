# `pin_cut` pinned an open time range

- **Found by** an independent tester (a model).
- **Symptom:** the pinned cut had more packets than the answer.
- **Cause:** the state was checked only for windows.
- **Fix:** every open cut raises `ValueError`. The API cannot select a range's offsets, so no selector would give the
  same packets.
- **Test:** `test_export_file_states_its_cut_and_replaces_no_secret` in tests/python_client/test_client_integrity.py.
- **Cost:** a range that ends now or has an idle feed cannot be pinned. `test_every_interface_selects_the_same_range`
  pinned one, and now passes its times itself.
