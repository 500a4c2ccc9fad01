# A collector resent a frame forever if its transfer took over 15 s

- **Found by** an independent tester (a model).
- **Symptom:** nothing was acknowledged at 4 Mbit/s.
- **Cause:** each attempt had the same timeout, and a node closed any transfer after 60 s.
- **Fix:** after a timeout, a call gets 4 s more per MB, and four times that after each further one. A frame's transfer may exceed 60 s at 10 kB/s or more, unless other requests wait for its memory.
- **Test:** `LeaderChannelTest.TimeoutGrowsUntilItCoversTheTransfer`. No test covers the node's limit.
- **Cost:** such a frame is sent two or three times.
- **Open:** at 1 Mbit/s, the same file had 611,667 of 1,100,000 packets acknowledged after 280 s, although its bytes take about 80 s. Expired attempts are still transmitted, and delay their retries.
