# FO1. A lingering primary cost the unasked rewind of untied updates

This is [QG8](QG8-lingering-primary-costs-the-unasked-rewind.md) for a database whose updates go side by side. It was written to learn why that case no longer failed, and left 1,561 of 2,784 charges missing before the fix.
