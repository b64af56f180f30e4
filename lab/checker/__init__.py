"""A black-box checker, written from Fencepost's documents without sight of its code."""
