"""Trials: Java callers, real power loss, and one sick disk, row or database at a time."""
