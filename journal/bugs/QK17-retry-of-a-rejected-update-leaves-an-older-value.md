# QK17. A retry can put an older value over a newer one

**How it showed.** A rejected move to a bed was retried after a later patient had got that bed. The board then showed the earlier patient.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** A parked update leaves the order, and nothing records that a later tied one has passed it.

**It is open,** and no fix has been tried yet. `retry` should leave such an update parked until the operator says that it may come late. That needs the time of the last tied commit, kept in the database or in the log, and that word in the log. In a busy database with undeclared code, nearly every rejected update has been passed, so most retries would need the word.

**Test.** The case QK17 is expected to fail.
