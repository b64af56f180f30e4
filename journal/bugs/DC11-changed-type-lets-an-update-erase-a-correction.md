# DC11. A change of type let an update erase a correction

**How it showed.** A number became text, or text a number. A correction from 5 to 7 was then overwritten, with no alarm.

**Who found it.** An independent check of the manual's caveats.

**Cause.** That of [FD2](FD2-widened-column-hides-a-change.md).

**Fix.** That of FD2. Text equals an earlier number only in its shortest spelling, since a zero in front or behind may be just what someone has corrected.

**Cost.** After `numeric` has become text, `5.50` counts as changed, unless the update brings that very text.

**Test.** `ConvertedColumnTest`, and the case DC11.
