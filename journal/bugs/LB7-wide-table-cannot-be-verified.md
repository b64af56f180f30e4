# LB7. A wide mapped table could not be verified

**How it showed.** With 600 columns and 600 rows, `database verify` ended with "The database did not answer within 10 s", after the node had used 96 s of processor time.

**Who found it.** A trial on real file systems and servers.

**Cause.** For each column, the whole digest was searched for what it says of that column, four times over.

**Fix.** A digest's cells are indexed by their columns, and former names are looked up in that index.

**Test.** `BaselineTest`, and the case LB7.
