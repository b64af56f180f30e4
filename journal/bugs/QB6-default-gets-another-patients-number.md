# QB6. A default got another patient's number

**How it showed.** On MariaDB, 28 of 30 orders referred to another patient's weight.

**Who found it.** An independent check of delivery.

**Cause.** A batch's events ran after all its parts, unless a search of the routines found a use of the session. It did not read the columns' defaults.

**Fix.** [The code of two updates is never interleaved](../no-interleaving.md), which has the options and the cost.

**Test.** `SessionValuesTest`, and the case QB6.

**The case still fails, for a second cause.** On busy cores, 1 of 30 orders had the wrong number in three runs of five. That number had been drawn just before, for a patient whose own order had it too, so it probably came from another connection.

It looks like a bug of MariaDB 10.11.19. Without Fencepost, eight sessions that ran the same two inserts as plain statements got all 4,800 numbers right. As prepared statements, they crashed the server, in the one run that was made. The nodes prepare every statement on the server.

The fix to try is not to prepare a department's statements on the server, or not where a default uses a sequence. Its cost in speed needs measuring.
