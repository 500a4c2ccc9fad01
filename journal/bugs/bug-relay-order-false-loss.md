# With two relays, a collected capture was stated as lost

- Found by: an independent tester (a model)
- Symptom: 100 false lost packets if the other relay was first in one command.
- Cause: An exporter's id included the address of the first relay.
- Fix: The cursor stores the ids that belong to one exporter. The next command resolves all cursors by them, and its decoder joins those relays at their first datagram.
- Test: `test_order_of_two_relays_is_no_loss` failed before. The stream model now has relays.
- Cost: 8 bytes for each of up to 32 pairs of ids. Further relays are not stored.
