"""Checks a cluster whose nodes and shards change. See ../README.md."""
