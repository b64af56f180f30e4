# SB7. A history database that is down stops a restored cluster

An independent check of the connectors found it. It is the same bug as [SC1](SC1-down-history-refuses-all-after-a-restore.md), and is open.
