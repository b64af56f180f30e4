# SB8. A history database in LATIN1 parks a patient's trail for good

**How it showed.** One update named the actor Łukasz. It was parked in the history, and so was every later update of that patient.

**Who found it.** An independent check of the clients and connectors.

**Cause.** The history's columns are text in the server's encoding, and nothing checks that encoding.

**It is open.** The nodes should refuse a history database that is not in UTF-8. No fix has been tried yet.

**Test.** The case SB8 is expected to fail.
