# Another node's console put a real address in the URL

- **Found by** an independent tester (a model).
- **Symptom:** the selector was back at Pseudonym.
- **Cause:** session storage is per origin.
- **Fix:** no storage reaches another host, so the page assumes no kind if the user is signed in, or a cookie says that
  real addresses were selected on this host. The form then requires a choice.
- **Test:** `test_other_nodes_do_not_take_a_real_address_for_a_pseudonym` in tests/console/test_attribution.py.
- **Cost:** a signed-in user selects Pseudonym once per page load. A page without a token, under another loopback name,
  still assumes it.
