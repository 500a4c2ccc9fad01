# Each packet that was mirrored to an ifb device also counted as lost

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** 20,000 packets gave 20,000 valid and 20,000 lost ones.
- **Cause:** The device discards a packet that was not redirected after the capture has seen it, and counts it in `rx_dropped`.
- **Fix:** That counter is ignored for the kind `ifb`, which receives nothing from a driver. Counting all outgoing frames as unhandled instead would hide the drops of a real card.
- **Test:** `test_packets_that_an_ifb_device_discards_are_no_loss`.
- **Cost:** None.
