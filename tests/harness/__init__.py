"""Runs trafmat processes and computes expected answers for the Python tests."""
