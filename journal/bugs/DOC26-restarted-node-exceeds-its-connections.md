# DOC26. A restarted node may exceed its connections

**Who suspected it.** A review of the manual. A node that restarts forgets the calls which it gave up, while the server may still be at work on them.

**Not reproduced.** The case DOC26 keeps a synchronous standby away, and restarts a node with four connections three times. In one run the server had 3, 4, 4 and 4 of its sessions.
The commits that wait probably hold the shards' marks, so that later ones never begin. More shards, or reads that hang, were not tried. Nothing was changed.
