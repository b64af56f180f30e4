# OP10. A former folder kept its own notes

**How it showed.** Nodes moved to copies of their folders, and later started on the former ones. A read gave 4 mg after 6 mg were acknowledged, with no alarm.

**Who found it.** An independent check of the operator's tools.

**Cause.** Notes were filed by the data folder's path. Those of the former path still matched that folder, and vouched for it.

**Fix.** A start looks through all the user's note folders for its node's notes, and moves them to its own (`StrayNotes`). If an earlier version has left two sets that differ, neither vouches. Naming the folder after the node would have left that version's notes behind, and made the upgrade a reboot.

**Cost.** None. A node that moves to a current copy now even keeps its notes.

**Test.** `ReplicaNoteTest.theNotesFollowTheirNodeToAnotherDataFolderAndBack` and `ofTwoSetsThatDifferNeitherVouches`, and the case OP10.
