"""Checks what clients record under faults against docs/reference/guarantees.md."""
