"""Records clients of a cluster under faults and checks the record. See docs/guarantees.md."""
