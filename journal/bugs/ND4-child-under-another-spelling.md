# ND4. A child row under another spelling of its parent's key was missed

**How it showed.** On MariaDB's default collation, an allergy referred to patient `AB12` as `ab12`. The import left it out, `verify` agreed, and a deletion cascaded over it.

**Who found it.** An independent tester.

**Cause.** Children were grouped by the exact spelling, on purpose, since the parents' table may tell apart what the child's does not. That took every such row for another's.

**Fix.** The parents' table is asked whose each other spelling is. Parking such a parent would have been safe too, but would refuse rows that the department's own joins accept.

**Test.** `ChildRowsTest`, and the case ND4.
